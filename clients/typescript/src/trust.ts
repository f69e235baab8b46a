/** Which nodes a client believes: those that the cluster's CA has signed, and has not revoked. */

import { existsSync, readFileSync } from "node:fs";
import { resolve } from "node:path";
import type { ConnectionOptions, TLSSocket } from "node:tls";
import { AsnConvert } from "@peculiar/asn1-schema";
import { CertificateList } from "@peculiar/asn1-x509";

/** A directory such as `ledgerline certs` makes, or options that alone decide whom to trust. */
export type TLS = string | ConnectionOptions;

const rereadMs = 1000;
const list = /-----BEGIN X509 CRL-----([^-]*)-----END X509 CRL-----/g;

/** Revocations are checked here, since OpenSSL heeds only one list of a CA, and only at a handshake. */
export class Trust {
  readonly options: ConnectionOptions;
  readonly #file?: string;
  readonly #revoked = new Set<bigint>();
  readonly #serials = new WeakMap<TLSSocket, string | undefined>();
  #readAt = performance.now();

  constructor(tls: TLS) {
    if (typeof tls !== "string") {
      this.options = tls;
      return;
    }
    const read = (name: string) => readFileSync(resolve(tls, name));
    const admin = existsSync(resolve(tls, "admin.key")) ? { cert: read("admin.crt"), key: read("admin.key") } : {};
    this.options = { ca: read("ca.crt"), ...admin };
    this.#file = resolve(tls, "revoked.crl");
    if (existsSync(this.#file)) this.#read(this.#file);
  }

  refuses(socket: TLSSocket): boolean {
    if (this.#file && performance.now() - this.#readAt >= rereadMs) {
      this.#readAt = performance.now();
      try {
        this.#read(this.#file);
      } catch {
        // The list may be missing or half copied. What is known stays, so an old list undoes nothing.
      }
    }
    if (this.#revoked.size === 0) return false;
    // Before Node.js 26, getPeerX509Certificate answers only once for a socket. This one is slow, so its answer is kept.
    const serial = this.#serials.get(socket) ?? socket.getPeerCertificate()?.serialNumber;
    this.#serials.set(socket, serial);
    return serial === undefined || this.#revoked.has(BigInt(`0x${serial}`));
  }

  #read(file: string): void {
    const text = readFileSync(file, "utf8");
    for (const [, body = ""] of text.matchAll(list)) {
      const { tbsCertList } = AsnConvert.parse(Buffer.from(body, "base64"), CertificateList);
      for (const { userCertificate } of tbsCertList.revokedCertificates ?? []) {
        this.#revoked.add(BigInt(`0x${Buffer.from(userCertificate).toString("hex")}`));
      }
    }
    if (text.replace(list, "").trim()) throw new Error(`${file} is malformed`);
  }
}
