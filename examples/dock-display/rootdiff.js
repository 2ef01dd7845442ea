// Code generated from clients/typescript by npm run bundle. DO NOT EDIT.
var se={invalid_argument:400,unauthenticated:401,permission_denied:403,not_found:404,write_loop:409,resnapshot:410,condition_failed:412,too_large:413,overloaded:429,
slow_subscriber:429,internal:500,unavailable:503,outcome_unknown:504,disk_full:507},_e=["unavailable","overloaded","outcome_unknown","slow_subscriber","internal"],
v=n=>_e.includes(n),c=class extends Error{constructor(t,r,o){super(r,o);this.code=t}code;name="RootdiffError"},y=class extends c{constructor(t,r,o,s){super("una\
vailable",`${t}: ${o}`,s);this.endpoint=t;this.problem=r}endpoint;problem};var Ee="[\\xc2-\\xdf][\\x80-\\xbf]|(?:\\xe0[\\xa0-\\xbf]|[\\xe1-\\xec\\xee\\xef][\\x80-\\xbf]|\\xed[\\x80-\\x9f])[\\x80-\\xbf]|(?:\\xf0[\\x90-\\xbf]|[\\xf1-\\xf3][\\x80-\\xbf]|\\xf4[\\x80\
-\\x8f])[\\x80-\\xbf]{2}",ke=new RegExp(`${Ee}|[\\x80-\\xff]`,"g"),j=56320,ie=8192;function K(n){let e=typeof n=="string"?ue(n):n,t="";for(let r=0;r<e.length;r+=
ie)t+=Reflect.apply(String.fromCharCode,null,e.subarray(r,r+ie));return t}var ae=n=>n.replace(ke,e=>e.length===1?String.fromCharCode(j+e.charCodeAt(0)):decodeURIComponent(
de(e))),de=n=>n.replace(/[^\w./-]/g,e=>`%${e.charCodeAt(0).toString(16).padStart(2,"0")}`),O=n=>n.isWellFormed();function ue(n){let e=new TextEncoder;if(O(n))return e.
encode(n);let t=new Uint8Array(3*n.length),r=0;for(let o of n){let s=o.codePointAt(0);if(s<128||s>=j+128&&s<=j+255)t[r++]=s&255;else if(O(o))r+=e.encodeInto(o,t.
subarray(r)).written;else throw new TypeError(`the string has the unpaired surrogate U+${s.toString(16).toUpperCase()}, expected valid Unicode`)}return t.slice(
0,r)}function J(n){try{return new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}).decode(n)}catch{return ae(K(n))}}function ce(n,e){if(typeof e!="string"&&!(e instanceof
Uint8Array))throw new TypeError(`${n} has type ${e===null?"null":typeof e}, expected a string or Uint8Array`)}function A(n,e){return typeof e=="string"&&O(e)?`"${n}\
":${JSON.stringify(e)}`:(ce(n,e),`"${n}_base64":"${btoa(K(e))}"`)}var R=(n,e)=>n??(e===void 0?"":ae(atob(e)));function w(n){return Object.entries(n).flatMap(([e,
t])=>(Array.isArray(t)?t:t===void 0||t===!1?[]:[t]).map(r=>{let o=typeof r=="number"||r===!0?String(r):r;return ce(e,o),`${e}=${typeof o=="string"&&O(o)?encodeURIComponent(
o):de(K(o))}`})).join("&")}function E(n,e){let t=Object.keys(n).find(r=>!e.includes(r));if(t!==void 0)throw new TypeError(`option ${t} is unknown, expected one \
of ${e.join(", ")}`)}var T=3e3,le=20,Se=2e3,Y=class extends Error{},pe=async({url:n,headers:e,body:t,signal:r})=>{let o=await fetch(n,{method:t===void 0?"GET":"POST",headers:e,body:t,
signal:r,redirect:"error"});async function*s(){let a=o.body?.pipeThrough(new TextDecoderStream).getReader();for(let i=await a?.read();i&&!i.done;i=await a?.read())
yield i.value}return{status:o.status,chunks:s()}},P=n=>Math.min(le*2**(n-1),Se)*(.5+Math.random()/2);function C(n,e){return new Promise(t=>{let r=()=>{clearTimeout(
o),e?.removeEventListener("abort",r),t()},o=setTimeout(r,e?.aborted?0:n);e?.addEventListener("abort",r)})}var W=()=>Array.from(crypto.getRandomValues(new Uint32Array(
4)),n=>n.toString(36).padStart(7,"0")).join(""),X=class{constructor(e,t,r){this.url=e;this.headers=t;this.send=r}url;headers;send;async*readChunks(e,{body:t,timeoutMs:r,
bodyTimeoutMs:o=r,signal:s}){let a=new AbortController,i=()=>a.abort(),d=0,u=p=>setTimeout(()=>(d=p,i()),p),[l,f]=[u(r),!1];s?.addEventListener("abort",i);try{let{
status:p,chunks:k}=await this.send({url:this.url+e,headers:this.headers,body:t,signal:a.signal}),h="";for await(let m of k)clearTimeout(l),p===200?yield m:h+=m,
l=u(o);if(f=!0,p!==200)throw this.convertRefusal(p,h)}catch(p){throw p instanceof c?p:d?new y(this.url,"timeout",`no data for ${Math.round(d)} ms`):new y(this.url,
p instanceof Y?"unreachable":"disconnected",p.message,{cause:p})}finally{clearTimeout(l),s?.removeEventListener("abort",i),f||i()}}convertRefusal(e,t){let{code:r,
message:o=""}=V(t)??{};return typeof r=="string"&&se[r]===e?new c(r,o):e===413?new c("too_large",`${this.url}: a proxy refuses the size of the request`):e>=500?
new y(this.url,"disconnected",`status ${e}`):this.describeForeignAnswer(t,e)}describeForeignAnswer(e,t=200){return new y(this.url,"foreign",`the answer is not f\
rom a rootdiff node (status ${t}, ${JSON.stringify(e.slice(0,100))})`)}async requestJSON(e,t,r){let o="";for await(let a of this.readChunks(e,r))o+=a;let s=V(o);
if(typeof s!="object"||s===null||t!==void 0&&!(t in s))throw this.describeForeignAnswer(o);return s}async*readLines(e,t){let[r,o]=["",!1];for await(let s of this.
readChunks(e,t)){let a=s.lastIndexOf(`
`);if(a<0){r+=s;continue}let i=V(`[${(r+s.slice(0,a)).replaceAll(`
`,",")}]`);if(!i)throw this.describeForeignAnswer(s);r=s.slice(a+1);let d=i.at(-1);if(d?.code)throw new c(d.code,d.message??"");d?.done&&(o=!!i.pop()),i.length>
0&&(yield i)}if(!o)throw new y(this.url,"disconnected","the response is incomplete")}};function V(n){try{return JSON.parse(n)}catch{return}}function Ce(n,e){let t=n.
replace(/\/+$/,""),r=`endpoint is ${JSON.stringify(n)}, expected one URL such as https://HOST:7401, without /v1`;if(!/^https?:\/\/[^\s,/?#@]+(\/[^\s,?#]*)?$/.test(
t)||t.endsWith("/v1"))throw new TypeError(r);let o;try{({hostname:o}=new URL(t))}catch(s){throw new TypeError(r,{cause:s})}if(e&&t.startsWith("http:")&&!/^(localhost|127(\.\d+){3}|\[::1\])$/.
test(o))throw new TypeError(`endpoint ${t} would get the token unencrypted, expected https or a loopback address`);return t}function he(n,e,t,r){let o={};for(let[
s,a,i,d]of[["token","Authorization","Bearer ",e],["clusterID","Rootdiff-Cluster","",t]]){let u=/[^!-~]/u.exec(d?.trim()??"")?.[0].codePointAt(0)?.toString(16).toUpperCase();
if(u)throw new TypeError(`${s} contains the character U+${u.padStart(4,"0")}, expected printable ASCII`);d&&(o[a]=i+d.trim())}if(n.length===0)throw new TypeError(
"endpoints is empty, expected at least one URL");return n.map(s=>new X(Ce(s,!!e),o,r))}var b=class n{constructor(e){this.endpoints=e;this.index=Math.floor(Math.
random()*e.length)}endpoints;index;attemptTimeoutMs=T;get url(){return this.endpoints[this.index].url}clone(){return Object.assign(new n(this.endpoints),this)}selectNext(){
this.index=(this.index+1)%this.endpoints.length}async attemptRequest(e,t,r=0){let[o,s,a]=[this.index,Math.min(Math.max(this.attemptTimeoutMs,r),t),performance.now()];
try{let i=await e(this.endpoints[o],s);return this.attemptTimeoutMs=Math.max(3*(performance.now()-a),T),i}catch(i){throw i instanceof c&&v(i.code)&&o===this.index&&
this.selectNext(),i instanceof y&&i.problem==="timeout"&&(this.attemptTimeoutMs=Math.max(2*s,T)),i}}async retryRequest(e,t){for(let r=1,o=performance.now()+t;;r++){
let s=P(r);try{return await this.attemptRequest(e,Math.max(o-performance.now(),le))}catch(a){if(!(a instanceof c&&v(a.code))||performance.now()+s>=o)throw a}await C(
s)}}};var Ae=500,z=1e3,Me=4,D=class{constructor(e,t){this.identity=t;this.route=new b(e),this.keepAlives=this.sendKeepAlives()}identity;appliedCursors=new Map;route;lifetime=new AbortController;keepAlives;createSender(e,t){
let r=`${this.identity}&${w({cursor:e.join(),is_leaving:t})}`;return(o,s)=>o.requestJSON("/v1/confirm",void 0,{body:r,timeoutMs:s})}async sendKeepAlives(){let e=new Set;
for(let t=1;!this.lifetime.signal.aborted;t++){let r=t%Me===0?new Set(this.appliedCursors.values()):e,o=Ae;try{await this.route.attemptRequest(this.createSender(
[...r].filter(s=>!e.has(s)),!1),z),e=r}catch{o/=5}await C(o,this.lifetime.signal)}}stopKeepAlives(){return this.lifetime.abort(),this.keepAlives}async leaveGroup(e,t){
await this.route.retryRequest(this.createSender([...e],!0),t)}};var Oe="500ms",Te=8*T,Pe=2e3,fe=3e3,We=6e4,Fe=["prefixes","shards","partition","keysOnly","oldValues","allowResnapshot","consumerName","loadCursors","group","me\
mber","storeCursors","fencedSink","onAssign","onStatus","onError","signal"],De=n=>({kind:n.kind,key:R(n.key,n.key_base64),value:R(n.value,n.value_base64),oldValue:R(
n.old_value,n.old_value_base64),depth:n.depth??0,expired:n.expired??!1}),qe=n=>({shard:n.shard,changes:n.changes.map(De),previousCursor:n.previous_cursor,cursor:n.
cursor,snapshotBegin:n.snapshot_begin,snapshotEnd:n.snapshot_end,caughtUp:n.caught_up,version:n.version,root:n.root});function $e(n){E(n,Fe);let{group:e,member:t,
storeCursors:r,fencedSink:o,loadCursors:s}=n;if(!e&&(t||r))throw new TypeError("member or storeCursors is set, expected a group too");if(o&&!r)throw new TypeError(
"fencedSink is set, expected storeCursors too");if(r&&s)throw new TypeError("both storeCursors and loadCursors are set, expected at most one");if(r&&!t&&!o)throw new TypeError(
"storeCursors needs a stable member ID, for which the shards wait after a crash")}var Be=n=>console.warn("rootdiff: follow continues after an error:",n instanceof
c?n.message:n);async function me(n){try{await n()}catch(e){return{error:e}}}var q=class{constructor(e,t,r,o){this.endpoints=e;this.timeoutMs=t;this.handler=r;this.
options=o;$e(o);let{group:s,partition:a}=o;this.route=new b(e),this.onError=o.onError??Be,this.identity=w({prefix:o.prefixes,group:s,member:s?o.member||W():void 0,
run_id:s?W():void 0}),this.form=`${this.identity}&${w({shards:o.shards,partition_index:a?.index,partition_count:a?.count,keys_only:o.keysOnly,old_values:o.oldValues,
allow_resnapshot:o.allowResnapshot,consumer_name:o.consumerName,store_cursors:o.storeCursors,fenced_sink:o.fencedSink,keep_alive:!!s,wait:Oe})}`}endpoints;timeoutMs;handler;options;route;identity;form;onError;membership;cursors=new Map;areCursorsOutdated=!1;continuation;assignedShards;mayHaveJoined=!1;hasCaughtUp=!1;staleShards=[];heartbeatAt={
monotonic:-1/0,wall:-1/0};progressAt=performance.now();staleNodeDelayMs=fe;isStopped(){return this.options.signal?.aborted??!1}async run(){let e=!0;await this.loadCursors(),
this.options.group&&(this.membership=new D(this.endpoints,this.identity));try{await this.runPolls()}catch(t){throw e=!(t instanceof c&&t.code==="condition_faile\
d"),t}finally{await this.membership?.stopKeepAlives(),this.membership&&e&&this.mayHaveJoined&&await this.leaveGroup(this.membership)}}async leaveGroup(e){let[t,
r]=this.options.storeCursors?[this.cursors,this.timeoutMs]:[e.appliedCursors,z];await e.leaveGroup(t.values(),r).catch(({code:o,message:s})=>{o!=="not_found"&&this.
onError(new c(o,`leave the group: ${s}`))})}async loadCursors(){this.options.loadCursors&&(this.cursors=new Map([...await this.options.loadCursors()].filter(([,
e])=>e).map(([e,t])=>[Number(e),t]))),this.areCursorsOutdated=!1}async runPolls(){let[e,t]=[0,!1];for(;!this.isStopped();){let r=this.areCursorsOutdated?await me(
()=>this.loadCursors()):void 0;if(r){await this.handleFailure(r.error,++e);continue}let o={monotonic:performance.now(),wall:Date.now()},s;try{s=await this.sendPoll()}catch(i){
if(this.mayHaveJoined||=!(i instanceof c)||v(i.code)||this.isStopped(),this.isStopped())return;if(!(i instanceof c))throw i;let d=this.continuation!==void 0;if(this.
endSession(),v(i.code))await this.handleFailure(i,++e);else if(this.options.group&&["resnapshot","condition_failed"].includes(i.code)&&!t)t=!0;else if(!(d&&i.code===
"not_found"))throw i;continue}[this.mayHaveJoined,t]=[!0,!1];let a=await this.applyResponse(s);if(this.isStopped())return;if(a){this.endSession(),this.areCursorsOutdated=
!0,await this.handleFailure(a.error,++e);continue}(s.batches.length>0||s.caught_up)&&(e=0),this.updateStatus(s,o)}}sendPoll(){let e=`${this.form}&${w(this.continuation===
void 0?{cursor:[...this.cursors.values()].join()}:{continuation:this.continuation})}`,{signal:t}=this.options;return this.route.attemptRequest((r,o)=>r.requestJSON(
"/v1/poll","batches",{body:e,timeoutMs:o,signal:t}),Te)}endSession(){[this.continuation,this.hasCaughtUp,this.areCursorsOutdated]=[void 0,!1,!!this.options.group]}async handleFailure(e,t){
this.onError(e),this.options.onStatus?.({isCurrent:!1,staleShards:this.staleShards,endpoint:this.route.url,error:e}),await C(P(t),this.options.signal),this.progressAt=
performance.now()}async applyResponse({batches:e,continuation:t,assignment:r}){let{storeCursors:o,loadCursors:s}=this.options;this.continuation=t,o&&this.cursors.
clear();let a=e.map(({shard:d})=>d),i=new Set(this.assignedShards);r&&a.some(d=>!i.has(d))&&await this.assignShards([...new Set([...r.shards,...a])].sort((d,u)=>d-
u));for(let d of e){d.snapshot_begin&&(this.hasCaughtUp=!1);for(let u=1;;u++){if(this.isStopped())return;let l=await me(()=>this.handler(qe(d)));if(!l)break;if(s||
this.isStopped())return l;await this.handleFailure(l.error,u)}this.cursors.set(d.shard,d.cursor),o||this.membership?.appliedCursors.set(d.shard,d.cursor)}r&&r.shards.
join()!==this.assignedShards?.join()&&await this.assignShards(r.shards)}async assignShards(e){if([this.assignedShards,this.hasCaughtUp]=[e,!1],!this.options.storeCursors)
for(let t of this.cursors.keys())e.includes(t)||this.cursors.delete(t);await this.options.onAssign?.([...e])}updateStatus({batches:e,caught_up:t,heartbeat:r},o){
this.hasCaughtUp||=t,r&&([this.staleShards,this.heartbeatAt]=[r.stale_shards,o]),r?.warning&&this.onError(new c("unavailable",r.warning));let{staleShards:s,heartbeatAt:a,
hasCaughtUp:i}=this;this.options.onStatus?.({get isCurrent(){return i&&s.length===0&&Math.max(performance.now()-a.monotonic,Date.now()-a.wall)<Pe},staleShards:s,
endpoint:this.route.url,error:void 0});let d=performance.now();e.length>0||r&&2*s.length<=this.countShards()?[this.progressAt,this.staleNodeDelayMs]=[d,fe]:d-this.
progressAt>=this.staleNodeDelayMs&&this.endpoints.length>1&&([this.progressAt,this.staleNodeDelayMs]=[d,Math.min(2*this.staleNodeDelayMs,We)],this.route.selectNext(),
this.endSession())}countShards(){let{shards:e,partition:{index:t,count:r}={index:0,count:1}}=this.options;return this.assignedShards?this.assignedShards.length:
e?.length?new Set(e).size:[...this.cursors.keys()].filter(o=>o%Math.max(r,1)===t).length}};var $=class{maxByteCount=1/0;recordTimeout(e){e>32e3&&(this.maxByteCount=Math.max(e/8,32e3))}recordFastResponse(e){this.maxByteCount=Math.max(this.maxByteCount,
2*e)}};var Ne=1e4,Ie=25e5,ye=3,be=new TextEncoder,[ge,we]=['{"writes":[',"]}"].map(n=>be.encode(n));function B(){let n;return{promise:new Promise(e=>n=e),resolve:n}}var N=class{constructor(e){
this.backPressure=e}backPressure;outcomes=[];keyHashes=[];pendingHashes=new Set;deadline=0;hasLeftLane=!1;leftLane=B();done=B();progress=B();keyPrefix=W();characterCount=0;data=new Uint8Array(
0);offsets=[0];get writeCount(){return this.offsets.length-1}hasRoom(e){return this.writeCount<Ne&&this.characterCount+e.length<=Ie}addWrite(e,t,r){let o=t?`{${e}\
},`:`{${e},"idempotency_key":"${this.keyPrefix}${this.writeCount}"},`,s=this.offsets[this.writeCount];if(s+ye*o.length>this.data.length){let a=this.data.subarray(
0,s);this.data=new Uint8Array(2*s+ye*o.length),this.data.set(a)}this.offsets.push(s+be.encodeInto(o,this.data.subarray(s)).written),this.keyHashes.push(r),this.
characterCount+=e.length}publishPending(e){this.pendingHashes=new Set(e.map(t=>this.keyHashes[t])),this.progress.resolve(),this.progress=B()}async waitForWrites(e){
for(let t of e)for(;this.outcomes[t]===void 0;)await this.progress.promise}leaveLane(){this.hasLeftLane=!0,this.leftLane.resolve()}finish(){this.data=new Uint8Array(
0),this.leaveLane(),this.done.resolve(),this.publishPending([])}takeFittingWrites(e,t){let r=0,o=e.findIndex(s=>(r+=this.offsets[s+1]-this.offsets[s])>t);return o<
0?e:e.slice(0,Math.max(o,1))}buildBody(e){let{data:t,offsets:r,writeCount:o}=this,s=e.length===o?[t.subarray(0,r[o])]:e.map(d=>t.subarray(r[d],r[d+1])),a=new Uint8Array(
s.reduce((d,u)=>d+u.length,ge.length+we.length-1)),i=0;for(let d of[ge,...s])a.set(d,i),i+=d.length;return a.set(we,i-1),a}};function G(n){let e="";for(let t in n){let r=n[t],o=Ue(t,r);o&&(e=e?`${e},${o}`:o)}if(!e)throw new TypeError("the write has no fields, expected kind and key, or\
 operations");return e}var M=n=>JSON.stringify(n)??"null";function Ue(n,e){switch(n){case"kind":return e==="put"?'"kind":"put"':`"kind":${M(e)}`;case"key":case"\
value":return A(n,e);case"operations":return`"operations":[${e.map(t=>`{${G(t)}}`).join()}]`;case"ifAbsent":return e===!1?"":`"if_absent":${M(e)}`;case"ifPresen\
t":return e===!1?"":`"if_present":${M(e)}`;case"ifValueHash":return`"if_value_hash":${M(e)}`;case"idempotencyKey":return`"idempotency_key":${M(e)}`;case"depth":
return`"depth":${M(e)}`}throw new TypeError(`option ${n} is unknown, expected one of ifAbsent, ifPresent, ifValueHash, idempotencyKey, depth`)}var Q=4,Le=64,[ve,He]=[2e3,1e4],U=3e5,je=["condition_failed","invalid_argument","too_large","write_loop"],Ke={code:"unavailable",message:"the write was not sent\
, since earlier ones have not ended"};function Je(n){let e=typeof n=="string"?n:J(n),t=e.indexOf("{")+1,r=t>0?e.indexOf("}",t):-1,[o,s]=r>t?[t,r]:[0,e.length],a=0;
for(let i=o;i<s;i++)a=Math.imul(a^e.charCodeAt(i),2654435761);return a>>>2}var I=class{lanes;detached=new Set;buckets=Array.from({length:Q},()=>({}));constructor(e,t){
this.lanes=Array.from({length:Q},()=>new Z(new b(e),t,this.detached))}submitWrite(e,t){let r=G(e),o=("operations"in e?e.operations[0]:e)?.key??"",s=Je(o),a=(s>>>
22)%Q,i=this.buckets[a];return(!i.lane||i.request?.hasLeftLane)&&(i.lane=this.lanes[t?a:0]),i.request=i.lane.submitWrite(r,"idempotencyKey"in e,s)}async waitUntilEmpty(){
await Promise.all([...this.lanes.flatMap(e=>e.requests),...this.detached].map(e=>e.done.promise))}},Z=class{constructor(e,t,r){this.route=e;this.timeoutMs=t;this.
detached=r}route;timeoutMs;detached;requests=[];openRequest;sizeLimit=new $;submitWrite(e,t,r){let o=this.openRequest;return o?.hasRoom(e)||(o=this.openRequest=
new N(this.requests.at(-2)?.leftLane.promise),this.requests.push(o)===1&&queueMicrotask(()=>{this.sendRequests()})),o.addWrite(e,t,r),o}async sendRequests(){for(let e=!1;!e;){
let[t]=this.requests;if(t===this.openRequest&&(this.openRequest=void 0),await this.sendRequest(t).catch(r=>{let o=new c("outcome_unknown",`the client has failed\
: ${String(r)}`,{cause:r});for(let s=0;s<t.writeCount;s++)t.outcomes[s]=o}),this.detached.delete(t))return t.finish();this.requests.shift(),e=this.requests.length===
0,t.finish()}}detachRequest(e){return e.hasLeftLane||this.detached.size>=Le?!1:(this.detached.add(this.requests.shift()),this.requests.length>0&&this.sendRequests(),
e.leaveLane(),!0)}async attemptWrites(e,t,r,o,s){let[a,i,d]=[`/v1/write-many?wait=${o}ms`,e.buildBody(t),performance.now()];try{let{results:u}=await r.attemptRequest(
(l,f)=>l.requestJSON(a,"results",{body:i,timeoutMs:f}),s,o+1e3);if(u.length!==t.length)throw new Error(`expected ${t.length} results, actual ${u.length}`);return performance.
now()-d<o+1e3&&this.sizeLimit.recordFastResponse(i.length),u}catch(u){if(!(u instanceof c))throw u;return u instanceof y&&u.problem==="timeout"&&this.sizeLimit.
recordTimeout(i.length),{code:u instanceof y&&u.problem!=="unreachable"?"outcome_unknown":u.code,message:u.message}}}async sendRequest(e){let{outcomes:t}=e,r=Array.
from({length:e.writeCount},(h,m)=>m),o=new Set,s=new Map,a=(h,m)=>{let{code:x,message:S}=s.get(h)??Ke;t[h]=o.delete(h)&&x!=="outcome_unknown"&&(m||!je.includes(
x))?new c("outcome_unknown",`an earlier attempt may have been applied (last error: ${x}: ${S})`):new c(x,S)},i=[...this.detached].filter(({pendingHashes:h})=>e.
keyHashes.some(m=>h.has(m))),d=()=>e.deadline=Math.max(e.deadline,...i.map(({deadline:h})=>h));e.deadline=performance.now()+this.timeoutMs;let u=performance.now()+
ve,[l,f,p,k]=[this.route,ve,0,Re()];for(;;){o.size===0&&(k=Re());let h=i.reduce((g,{pendingHashes:H})=>g.filter(_=>!H.has(e.keyHashes[_])),r),m=e.takeFittingWrites(
h,this.sizeLimit.maxByteCount),x=m.length===0?[]:await this.attemptWrites(e,m,l,f,Math.max(d()-performance.now(),100)),S=!Array.isArray(x),F=m.filter((g,H)=>{let _=S?
x:x[H];return"code"in _?(s.set(g,_),_.code==="outcome_unknown"&&o.add(g),v(_.code)||a(g,S),v(_.code)):(t[g]=_,o.delete(g),!1)});if(F.length<m.length&&([e.deadline,
p]=[performance.now()+this.timeoutMs,0]),(r=r.filter(g=>t[g]===void 0)).length===0)break;e.publishPending(r);let re=m.length<h.length&&F.length===0,oe=F.some(g=>s.
get(g).code==="overloaded");!S&&!oe&&!re&&performance.now()>=u&&this.detachRequest(e)&&(l=l.clone()),F.length>0&&!S&&(f=Math.min(2*f,He),oe||l.selectNext());let ne=re?
0:P(++p);if(performance.now()+ne>=d()||(await C(ne),o.size>0&&k()>=U))break}for(let h of r)a(h,!0)}};function Re(){let[n,e]=[performance.now(),Date.now()];return()=>Math.
max(performance.now()-n,Date.now()-e)}var Ve=256,Ye=()=>new Promise(n=>typeof setImmediate=="function"?setImmediate(n):n(void 0)),L=class{constructor(e){this.queue=e}queue;unchecked=new Map;writeCount=0;error;put(e,t,r){
return this.write({kind:"put",key:e,value:t,...r})}delete(e,t){return this.write({kind:"delete",key:e,...t})}async write(e){if(this.error)throw this.error;let t=this.
queue.submitWrite(e,!0),r=this.unchecked.get(t);r?r.push(t.writeCount-1):(this.unchecked.set(t,[t.writeCount-1]),t.done.promise.then(()=>(this.checkResults(t),this.
unchecked.delete(t))),await t.backPressure),++this.writeCount%Ve===0&&await Ye()}checkResults(e){for(let t of this.unchecked.get(e)??[])e.outcomes[t]instanceof c&&
(this.error??=e.outcomes[t])}async flush(){for(let[e,t]of[...this.unchecked])await e.waitForWrites(t),this.checkResults(e);if(this.error)throw this.error}};var Xe=1e4,ee=n=>({key:R(n.key,n.key_base64),value:R(n.value,n.value_base64)}),xe=n=>n instanceof Date?n.toISOString().replace(/\.\d+Z$/,"Z"):n,te=class{endpoints;timeoutMs;route;queue;constructor(e={},t=pe){
E(e,["endpoints","token","clusterID","timeoutMs"]);let{endpoints:r=["http://127.0.0.1:7401"],token:o,clusterID:s,timeoutMs:a=3e4}=e;if(!Array.isArray(r))throw new TypeError(
`endpoints has type ${typeof r}, expected an array of URLs`);if(!(a>0&&a<=U))throw new RangeError(`timeoutMs is ${a}, expected above 0 and at most ${U}`);this.endpoints=
he(r,o,s,t),this.timeoutMs=a,this.route=new b(this.endpoints),this.queue=new I(this.endpoints,a)}close(){return this.queue.waitUntilEmpty()}put(e,t,r){return this.
write({kind:"put",key:e,value:t,...r})}delete(e,t){return this.write({kind:"delete",key:e,...t})}batch(e,t){return this.write({operations:e,...t})}async write(e){
let t=this.queue.submitWrite(e,!1),r=t.writeCount-1;await t.waitForWrites([r]);let o=t.outcomes[r];if(o instanceof c)throw o;return o}async writeMany(e,t={}){E(
t,["returnErrors"]);let[r,o]=[[],[]];for(let i of e){let d=this.queue.submitWrite(i,!0);r.push(d),o.push(d.writeCount-1)}for(let[i,d]of o.entries())r[i].outcomes[d]||
await r[i].waitForWrites([d]);let s=r.map((i,d)=>i.outcomes[o[d]]),a=t.returnErrors?void 0:s.find(i=>i instanceof c);if(a)throw a;return s}openWriter(){return new L(
this.queue)}async get(e){return(await this.getMany([e]))[0]}async getMany(e){let t=e.map(o=>`{${A("key",o)}}`),r=[];for(let o=Xe;r.length<t.length;){let s=t.slice(
r.length,r.length+o);try{let a=await this.requestJSON("/v1/get-many?value_hashes=true","records",`{"keys":[${s.join()}]}`);for(let i of a.records)r.push(i.found?
Object.assign(ee(i),{valueHash:i.value_hash}):void 0)}catch(a){if(!(a instanceof c&&a.code==="too_large"&&s.length>1))throw a;o=Math.ceil(s.length/4)}}return r}requestJSON(e,t,r){
return this.route.retryRequest((o,s)=>o.requestJSON(e,t,{body:r,timeoutMs:s}),this.timeoutMs)}async*scan(e="",t={}){E(t,["afterKey","limit","reverse","keysOnly",
"at"]);let{afterKey:r,limit:o,reverse:s,keysOnly:a,at:i}=t;if(o===0)return;let d=`/v1/scan?${w({prefix:e,after_key:r,limit:o,reverse:s,keys_only:a,at:xe(i)})}`,
[u,l]=await this.route.retryRequest(async(f,p)=>{let k=f.readLines(d,{timeoutMs:p,bodyTimeoutMs:this.timeoutMs});return[k,await k.next()]},this.timeoutMs);try{for(let f=l;!f.
done;f=await u.next())for(let p of f.value)yield ee(p)}finally{await u.return(void 0)}}async count(e="",t={}){return E(t,["at"]),(await this.requestJSON(`/v1/sc\
an?${w({prefix:e,count:!0,at:xe(t.at)})}`,"count")).count}readRanges(e,t,r={}){E(r,["to","prefixes","hashRatio"]);let o=`/v1/shards/${e}/ranges?${w({to:r.to,prefix:r.
prefixes,hash_ratio:r.hashRatio})}`,s=t.map(({afterKey:a,endKey:i})=>`{${A("after_key",a)},${A("end_key",i)}}`).join(`
`);return this.route.retryRequest(async(a,i)=>{let d={root:"",cursor:"",records:[],hashes:[]};for await(let u of a.readLines(o,{body:s,timeoutMs:i}))for(let l of u)
l.root?[d.root,d.cursor]=[l.root,l.cursor]:l.hash?d.hashes.push({afterKey:R(l.after_key,l.after_key_base64),endKey:R(l.end_key,l.end_key_base64),hash:l.hash}):d.
records.push(ee(l));return d},this.timeoutMs)}async follow(e,t={}){if(typeof e!="function")throw new TypeError(`handler has type ${typeof e}, expected a functio\
n`);await new q(this.endpoints,this.timeoutMs,e,t).run()}};export{te as Client,y as EndpointError,c as RootdiffError,J as fromBytes,O as isText,ue as toBytes};
