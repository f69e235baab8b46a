// The console polls /v1/status and redraws. The address keeps the chosen node, the
// ranking and the last query, so a link shows a colleague the same thing.
// Names and records go into the page only as text, never as markup.
'use strict';

const maxCards = 36; // More nodes than this are drawn as squares.
const historyLength = 40;
const healthyLagMs = 2000;
const staleBackupMs = 26 * 3600e3; // As in the alerts.
const slowConsumerMs = 300e3;

const $ = id => document.getElementById(id);
const link = new URLSearchParams(location.hash.slice(1));
const traffic = [];
let cluster;

function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter(child => child));
  return element;
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// show leaves the page alone if nothing changed, which keeps tooltips and selections.
function show(id, children) {
  const next = $(id).cloneNode();
  next.append(...children);
  if (!next.isEqualNode($(id))) $(id).replaceChildren(...next.childNodes);
}

const number = n => n.toLocaleString('en-US');
const short = n => n.toLocaleString('en-US', { notation: 'compact', maximumSignificantDigits: 3 });
const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
const duration = ms => (ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);
const load = node => node.traffic.reads.per_second + node.traffic.writes.per_second;
const pairs = doc => Object.entries(doc).map(([name, value]) => `${name} = ${JSON.stringify(value)}`).join(', ');

// Records' numbers have up to 38 digits, which a JavaScript number would round.
const keepDigits = (_, value, context) =>
  typeof value === 'number' && context && String(value) !== context.source ? JSON.rawJSON(context.source) : value;

async function call(path, body) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { method: body ? 'POST' : 'GET', body, signal: AbortSignal.timeout(15000) });
  const reply = JSON.parse(await response.text(), keepDigits);
  if (!response.ok) throw new Error(reply.error.message);
  return reply;
}

async function poll() {
  try {
    if (!document.hidden || !cluster) await refresh();
  } catch (error) {
    document.body.className = 'stale';
    drawHealth('bad', 'No answer', [error.message]);
  }
  // The catalog does work for every look, and more of it in a large cluster.
  setTimeout(poll, cluster?.nodes.length > 100 ? 3000 : 1000);
}

async function refresh() {
  const first = !cluster;
  cluster = await call('v1/status');
  traffic.push(cluster.traffic);
  if (traffic.length > historyLength) traffic.shift();
  document.body.className = '';
  draw();
  if (first && link.has('match')) {
    $('index').value = link.get('index');
    $('match').value = link.get('match');
    await query();
  }
}

function draw() {
  $('cluster').textContent = `cluster ${cluster.cluster}${cluster.role ? `, ${cluster.role}` : ''}`;
  const { problems, warnings = [], notes = [], role } = cluster;
  const all = [...problems, ...warnings];
  const tone = cluster.shards.some(s => !s.leader) ? 'bad' : all.length ? 'warn' : role ? 'blue' : 'good';
  const label = problems.length ? count(problems.length, 'problem') : count(warnings.length, 'warning');
  const quiet = { standby: 'Standby: takes no writes', demoted: 'Demoted: takes no writes' }[role] ?? 'All is well';
  drawHealth(tone, all.length ? label : quiet, all);
  drawList('notes', notes);
  drawTiles();
  drawNodes();
  drawGroups();
  drawProgress();
  drawIndexChoice();
}

function drawHealth(tone, label, problems) {
  Object.assign($('health'), { className: `pill ${tone}`, textContent: label });
  $('problems').className = tone;
  drawList('problems', problems);
}

function drawList(id, sentences) {
  $(id).hidden = !sentences.length;
  // Commands come in backquotes.
  show(id, sentences.map(p => el('li', {}, p.split('`').map((part, i) => (i % 2 ? el('code', {}, part) : part)))));
}

function drawTiles() {
  const ms = n => n.toFixed(n < 100 ? 1 : 0);
  show('tiles', [
    tile('Reads', 'good', 'a second', number, t => t.reads.per_second),
    tile('Read p99, at the node', 'good', 'ms', ms, t => t.reads.p99_ms),
    tile('Writes', 'blue', 'a second', number, t => t.writes.per_second),
    tile('Write p99, at the node', 'blue', 'ms', ms, t => t.writes.p99_ms),
    tile('Failures', cluster.traffic.failures_per_second ? 'bad' : 'idle', 'a second', number, t => t.failures_per_second),
  ]);
}

function tile(title, tone, unit, format, pick) {
  const values = (traffic.length > 1 ? traffic : [traffic[0], traffic[0]]).map(pick);
  const top = Math.max(...values) * 1.15 || 1;
  const points = values.map((v, i) => `${(100 * i) / (values.length - 1)},${40 - (39 * v) / top - 1}`).join(' ');
  const now = values.at(-1);
  return el('div', { className: `card tile ${tone}` },
    el('h3', {}, title), el('b', {}, now === null ? '–' : format(now)), el('small', {}, now !== null && unit),
    svg('svg', { viewBox: '0 0 100 40', preserveAspectRatio: 'none' },
      svg('polygon', { points: `0,40 ${points} 100,40` }), svg('polyline', { points })));
}

function condition(node) {
  if (node.state === 'draining') return node.replicas ? ['warn', 'draining'] : ['idle', 'drained'];
  if (node.state === 'replaced') return ['idle', 'replaced'];
  return node.up ? ['good', ''] : ['bad', node.state === 'away' ? 'away' : 'down'];
}

function describeNode(node) {
  const { reads, writes } = node.traffic;
  const rate = (r, noun) => `${count(r.per_second, noun)} a second${r.p99_ms === null ? '' : ` (p99 ${r.p99_ms} ms)`}`;
  return [node.name, node.grpc, condition(node)[1], `leads ${node.leaders} of its ${count(node.replicas, 'shard')}`,
    node.up && rate(reads, 'read'), node.up && rate(writes, 'write')].filter(part => part).join(' · ');
}

const chosenNode = () => cluster.nodes.findLast(n => n.name === link.get('node'));

function drawNodes() {
  const nodes = cluster.nodes.toSorted((a, b) => `${a.zone} ${a.name}`.localeCompare(`${b.zone} ${b.name}`, 'en', { numeric: true }));
  const dense = nodes.length > maxCards;
  const busiest = Math.max(1, ...nodes.map(load));
  const chosen = chosenNode();
  const button = node => {
    const [tone, label] = condition(node);
    const b = el('button', { className: `node ${tone}`, value: node.name, title: describeNode(node), ariaPressed: node === chosen },
      dense ? [] : [el('b', {}, node.name), el('small', {}, label || `${short(load(node))} a second`), el('small', {}, `leads ${node.leaders} of ${node.replicas}`)]);
    b.style.setProperty('--load', (load(node) / busiest).toFixed(1));
    return b;
  };
  const focused = document.activeElement.closest('.node')?.value;
  $('nodes').className = dense ? 'dense' : '';
  show('nodes', [...Map.groupBy(nodes, n => n.zone)].map(([zone, members]) =>
    el('div', {}, zone && el('h3', {}, zone), el('div', { className: 'zone' }, members.map(button)))));
  if (focused) $('nodes').querySelector(`[value="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  $('node-summary').textContent = `${number(nodes.filter(n => n.up).length)} of ${number(nodes.length)} up`;
  $('node-detail').textContent = chosen ? describeNode(chosen) : `${dense ? 'Stronger colour is more traffic. ' : ''}Choose a node to see its shards.`;
}

function drawGroups() {
  const names = new Map(cluster.nodes.map(n => [n.id, n.name]));
  const chosen = chosenNode()?.id;
  const wanted = Math.min(3, cluster.nodes.filter(n => n.state !== 'replaced').length);
  const square = s => el('i', {
    className: ['shard', !s.leader ? 'bad' : s.healthy_replicas < wanted ? 'warn' : '',
      !chosen ? '' : s.leader === chosen ? 'led' : s.nodes.includes(chosen) ? '' : 'elsewhere'].join(' '),
    title: `shard ${s.id} on ${s.nodes.map(id => names.get(id) + (id === s.leader ? ' (leads)' : '')).join(', ')}`,
  });
  const shards = Map.groupBy(cluster.shards, s => `${s.kind}/${s.table ?? ''}/${s.index ?? ''}`);
  const squares = key => el('div', { className: 'shards' }, (shards.get(key) ?? []).map(square));
  const row = (name, key, rows, table) => el('div', { className: 'group' }, el('b', {}, name),
    table?.resharding ? resharding(table) : el('small', {}, count(shards.get(key).length, 'shard'), rows && ` · ${short(rows)} records`), squares(key));

  const tables = [...new Set(cluster.shards.filter(s => s.kind === 'base' && s.table).map(s => s.table))].sort();
  show('groups', [
    ...tables.flatMap(table => {
      const indexes = cluster.indexes.filter(x => x.table === table);
      return [row(table, `base/${table}/`, indexes[0]?.rows_total, cluster.tables?.find(t => t.name === table)), ...indexes.map(x =>
        el('div', { className: 'group index' }, indexName(x), indexState(x), squares(`index/${table}/${x.name}`), hotValues(x)))];
    }),
    row(el('span', { className: 'faint' }, 'The catalog'), 'catalog//'),
  ]);
  $('shard-summary').textContent = count(cluster.shards.length, 'shard');
}

function indexName(x) {
  const where = pairs(x.where ?? {});
  return el('div', {}, x.name, el('small', {},
    `${x.unique ? 'unique on' : 'by'} ${x.partition.map(field => (field === x.each ? `each of ${field}` : field)).join(', ')}`,
    x.sort.length && `, sorted by ${x.sort.join(', ')}`, where && `, where ${where}`));
}

// offenders lists the records that made a build fail, or that it waits to see mended.
function offenders(x) {
  return [
    ...(x.duplicate_count ? [count(x.duplicate_count, 'shared value')] : []),
    ...(x.unindexable ?? []).map(u => `${pairs(u.key)}: ${u.reason}`),
    ...(x.duplicates ?? []).map(d => `${pairs(d.match)}: ${d.keys.map(key => pairs(key)).join('; ')}`),
  ].map(line => el('small', { className: 'offender', title: line }, line));
}

const state = (tone, label, note, ...more) => el('div', {}, el('span', { className: `pill ${tone}` }, label), el('small', {}, note), more);

// resharding shows a table or an index that is on its way to other shards.
const resharding = x => state('blue', x.paused ? 'paused' : 'resharding', `to ${count(x.wanted_shards, 'shard')}`, el('progress', { value: x.reshard_progress ?? 0 }));

function indexState(x) {
  if (x.state === 'failed') return state('bad', 'failed', x.failure, ...offenders(x));
  if (x.state === 'dropping') return state('warn', 'dropping', 'waits for its shards');
  if (offenders(x).length) return state('bad', 'building', 'waits for these records to be mended', ...offenders(x));
  if (x.state === 'building') {
    return state('blue', x.paused ? 'paused' : 'building', `${Math.floor(100 * x.progress)}% of ${short(x.rows_total)}`, el('progress', { value: x.progress }));
  }
  const tone = x.lag_ms === null || x.lag_ms > healthyLagMs ? 'warn' : 'good';
  const lag = x.lag_ms === null ? 'lag unknown' : `lag ${duration(x.lag_ms)}`;
  return state(tone, 'ready', lag, x.resharding && resharding(x));
}

function hotValues(x) {
  const widest = x.spreads.toSorted((a, b) => b.width - a.width).slice(0, 6);
  const others = x.spreads.length - widest.length;
  return widest.length && el('div', { className: 'hot faint' }, 'Hot values',
    widest.map(s => el('span', { className: 'pill blue' }, `${pairs(s.match)} over ${s.width} shards`)), others && ` and ${others} more`);
}

const age = ms => (ms < 120e3 ? duration(ms) : ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`);

function drawProgress() {
  const row = (name, note, pill) => el('div', { className: 'group' }, el('div', {}, name, el('small', {}, note)), pill);
  const backups = (cluster.backups ?? []).toSorted((a, b) => a.age_ms - b.age_ms).map(b =>
    row('Backup', b.to, state(b.age_ms > staleBackupMs ? 'warn' : 'good', `${age(b.age_ms)} old`, `reaches ${b.through}`)));
  const consumers = (cluster.consumers ?? []).map(c =>
    row(c.name, `reads ${c.table}`, state(c.lag_ms > slowConsumerMs ? 'warn' : 'good', `lag ${age(c.lag_ms)}`)));
  // Only a consumer has a lag, so a feed without one is listed by itself.
  const unread = (cluster.tables ?? []).filter(t => t.changes && !cluster.consumers?.some(c => c.table === t.name))
    .map(t => row(`Feed of ${t.name}`, `keeps ${age(1000 * t.changes.keep_s)}`, state('idle', 'no named consumer')));
  const none = el('p', { className: 'faint' }, 'No backup is known. ', el('code', {}, 'ledgerline backup'), ' makes one.');
  show('progress', [...(backups.length ? backups : [none]), ...consumers, ...unread]);
}

const indexPath = x => `${x.table}/${x.name}`;
const chosenIndex = () => cluster.indexes.find(x => indexPath(x) === $('index').value);

function drawIndexChoice() {
  const chosen = $('index').value;
  show('index', cluster.indexes.map(x => el('option', {}, indexPath(x))));
  const kept = cluster.indexes.findIndex(x => indexPath(x) === chosen);
  $('index').selectedIndex = Math.max(kept, 0);
  if (kept < 0) suggestMatch();
}

function suggestMatch() {
  const x = chosenIndex();
  $('match').value = x ? `{${x.partition.map(field => `${JSON.stringify(field)}: ""`).join(', ')}}` : '';
}

async function query() {
  $('query-summary').textContent = '';
  try {
    const x = chosenIndex();
    if (!x) throw new Error('There is no such index.');
    // The match is checked, and then sent as it was typed, with all its digits.
    JSON.parse($('match').value);
    const started = performance.now();
    const reply = await call(`v1/tables/${encodeURIComponent(x.table)}/indexes/${encodeURIComponent(x.name)}/query`,
      `{"match": ${$('match').value}, "order": "${$('order').value}", "limit": ${Number($('limit').value)}}`);
    $('query-summary').textContent = [`${count(reply.rows.length, 'row')}${reply.cursor ? ', and more' : ''}`,
      `${Math.round(performance.now() - started)} ms`, reply.lag_ms === null ? 'lag unknown' : `lag ${duration(reply.lag_ms)}`].join(' · ');
    const fields = [...new Set(reply.rows.flatMap(row => Object.keys(row.record)))];
    show('rows', [el('table', {}, el('tr', {}, fields.map(field => el('th', {}, field))),
      reply.rows.map(row => el('tr', {}, fields.map(field => el('td', {}, JSON.stringify(row.record[field]))))))]);
  } catch (error) {
    show('rows', [el('p', { className: 'bad' }, error.message)]);
  }
}

const topColumns = {
  caller: [['Caller', r => r.name], ['Mostly', r => `${r.operation} on ${placeOf(r)}`]],
  key: [['Key', r => r.name], ['Table', r => r.table], ['Mostly by', r => r.caller]],
  value: [['Value', r => r.name], ['Index', r => placeOf(r)], ['Mostly by', r => r.caller]],
};
const placeOf = r => (r.index ? `${r.table}/${r.index}` : r.table);
const chosenRanking = () => (Object.hasOwn(topColumns, link.get('top')) ? link.get('top') : null);

// A ranking calls every node, so none is asked for until somebody chooses one.
async function refreshTop() {
  const by = chosenRanking();
  for (const button of $('top-by').children) button.ariaPressed = button.value === by;
  let content = [el('p', { className: 'faint' }, 'Choose callers, keys or values to see which take the most time.')];
  try {
    if (by) content = ranking(topColumns[by], await call('v1/top', JSON.stringify({ by, limit: 10 })));
  } catch (error) {
    content = [el('p', { className: 'bad' }, error.message)];
  }
  if (by === chosenRanking()) show('top', content);
}

function ranking(columns, { rows, unreached }) {
  const missing = unreached ? [el('p', { className: 'warn' }, `The work of ${unreached.join(', ')} is missing: no answer.`)] : [];
  if (!rows.length) return [el('p', { className: 'faint' }, 'There were none in the last few seconds.'), ...missing];
  const heads = ['Share of the time', ...columns.map(([head]) => head), 'Calls a second', 'ms a second'];
  const line = r => el('tr', {},
    el('td', {}, el('progress', { value: r.share }), `${(100 * r.share).toFixed(1)}%`),
    columns.map(([, pick]) => el('td', { title: pick(r) ?? '' }, pick(r))),
    el('td', {}, number(r.calls_per_second)), el('td', {}, number(r.ms_per_second)));
  return [el('table', {}, el('tr', {}, heads.map(head => el('th', {}, head))), rows.map(line)), ...missing];
}

async function pollTop() {
  if (!document.hidden) await refreshTop();
  setTimeout(pollTop, cluster?.nodes.length > 100 ? 5000 : 2000);
}

function remember(name, value) {
  if (value) link.set(name, value);
  else link.delete(name);
  history.replaceState(null, '', `#${link}`);
}

$('nodes').onclick = event => {
  const name = event.target.closest('.node')?.value;
  remember('node', name !== link.get('node') && name);
  draw();
};
$('top-by').onclick = ({ target }) => {
  remember('top', target.value !== link.get('top') && target.value);
  refreshTop();
};
$('index').onchange = suggestMatch;
$('query').onsubmit = event => {
  event.preventDefault();
  remember('index', $('index').value);
  remember('match', $('match').value);
  query();
};
poll();
pollTop();
