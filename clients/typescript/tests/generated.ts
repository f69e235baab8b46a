/** Compiles only if the types that are generated from api/openapi.yaml accept the guides' own requests. */

import type { components } from "./openapi.js";

type Schemas = components["schemas"];

export const put: Schemas["Put"] = { record: { id: 1, email: "ada@example.com" } };
export const update: Schemas["Update"] = { key: { id: 1 }, set: { total: 21 }, add: { views: 1 } };
export const index: Schemas["CreateIndex"] = { partition: ["merchant_id"], where: { status: "open" } };
export const query: Schemas["Query"] = { match: { merchant_id: 4 }, range: { gte: { created_at: 1000 } } };
export const transact: Schemas["Transact"] = { writes: [{ table: "orders", put }] };
