/** Sends one transaction for the table of cases in test/client/outcomes_test.go, and prints what it was told. */

import { Client, ConditionFailed, type Fields, LedgerlineError } from "ledgerline";

const [url = "", parts = ""] = process.argv.slice(2);
const whole = (records: (Fields | undefined)[]) => records.filter((r) => String(r?.text).startsWith("BEGIN")).length;
try {
  const results = await new Client(url, { timeoutMs: 60_000 }).transact(JSON.parse(parts));
  console.log(`"" ${whole(results.map((result) => result?.old))} 0`);
} catch (error) {
  if (!(error instanceof LedgerlineError)) throw error;
  const failed = [error, ...error.others].filter((part) => part instanceof ConditionFailed);
  console.log(
    `"${error.code}" ${whole(failed.map((part) => part.record))} ${failed.filter((part) => part.cut).length}`,
  );
}
