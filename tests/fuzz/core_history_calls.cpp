// Any bytes as a history call or a letter, and as the record in one whose tag is right.
#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/link/history_caller.h"
#include "core/port/crypto.h"

namespace emberline {
namespace {

void fuzz(ByteView input) {
    const NodeConfig config{.id = NodeId{1}, .founders = {{NodeId{1}, BootId{77}}}};
    WriteQueue writes;
    GossipStore gossip;
    HistoryWatch watch{{}, writes, gossip, history_reader(public_key_of(SigningKey{1})), {}};
    KeyFeed keys{config};
    HistoryCaller caller{{config, watch, keys, [](LogIndex) { return LogHash{1}; }}, BootId{1}};
    const Instant now{std::chrono::minutes{1}};
    caller.hear_unopened(now, input);
    const Bytes record{input.begin(), input.end()};
    require(open_letter(config.key, input).empty(), "no tag is guessed");
    HistoryCall call{.record = record, .echoes = {caller.question(now).challenge}};
    call.proofs = {proof_of(config.key, call)};
    caller.hear_call(now, write_history_call(call_key(config), call));
    watch.hear_notice(now, 1, {HistoryWatch::key_of(1), 1, record});
    require(watch.met().empty() && !watch.step(now, 1, {}) && !watch.halted_by(), "no signature is guessed");
}

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::fuzz({data, size});
    return 0;
}
