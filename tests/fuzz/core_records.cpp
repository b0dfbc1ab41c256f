// Any bytes, in any record, entry or receipt, are used or refused, and the log and queue work on.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_pack.h"
#include "core/service/console/migrate/former_record.h"
#include "core/service/proof/authority.h"
#include "core/service/proof/verifier.h"
#include "core/service/read/entry_search.h"
#include "core/service/receipt/receipts.h"
#include "core/service/roster/node_roster.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr NodeId gate{7};
constexpr LogIndex entries = 6;

// Without a console's keys, no body is authentic.
void fuzz_proofs(const StoredEntry& stored) {
    static const NodeConfig config{
        .id = gate,
        .credentials =
            CredentialIssuer{{}, {{NodeId{1}, Role::console}, {gate, Role::relay}}}.credentials_for(gate)};
    LogRig node;
    node.log->append(NodeId{1}, {.stamp = 1, .kind = stored.kind, .body = stored.body});
    node.sync();
    const Trust trust{config};
    const Verifier verifier{config, trust, {{"proof/first/1", stored.body}}, *node.writes};
    for (const Entry& entry : node.delivered()) {
        require(run_check(verifier.check_of(entry, *node.log).value()) != Finding::authentic,
                "no proof is guessed");
    }
}

void fuzz_decoders(const Bytes& bytes) {
    if (const std::optional<StoredEntry> stored = decode_stored(bytes)) {
        require(decode_stored(encode_stored(*stored)) == stored, "a stored entry comes back");
        require(open_entry(1, *stored).targets.size() <= targets_max, "targets are bounded");
        require(keys_named(open_entry(1, *stored)).size() <= entry_keys_max, "names are bounded");
        fuzz_proofs(*stored);
    }
    if (const std::optional<StoredEntry> unpacked = unpack(bytes)) {
        require(pack(*unpacked) == bytes, "an entry has one form on air");
    }
    for (const Draft& command : commands_in({.kind = MessageKind::extended, .body = bytes})) {
        require(command.kind != MessageKind::control, "a pack holds only commands");
    }
    if (const std::optional<CommandRecord> command = decode_command(bytes)) {
        require(decode_command(encode_command(*command)).value().progress == command->progress,
                "a command comes back");
    }
}

void fuzz_log(const std::string& key, LogIndex index, const Bytes& bytes) {
    LogRig node;
    for (LogIndex since = 0; since < entries; ++since) {
        node.append(sent_to({gate}, since));
    }
    node.sync();
    node.disk.records[key] = bytes;
    node.disk.entries[index] = bytes;
    node.boot();
    node.append(sent_to({gate}));
    node.sync();
    node.log->jump_to({.index = node.log->tip().index + 2});
    for (LogIndex each = 0; each <= entries + 2; ++each) {
        require(!node.log->entry(each) || each <= node.log->delivered(), "only the prefix is read");
        node.log->hear_entry(each, bytes);
        node.sync();
    }
    const NodeConfig config{.id = gate};
    GossipStore gossip;
    const NodeRoster zones{config, {{{"zones", bytes}, {"roster", bytes}}}, *node.log, *node.writes, gossip};
    EntrySearch search{{.unit = gate}, 1, entries, entries};
    std::ignore = search.advance(*node.log, zones);
    ReceiptWriter writer{{gate,
                          {},
                          {},
                          zones,
                          *node.log,
                          *node.writes,
                          [](NodeId) { return PairKey{}; },
                          [](Instant) { return DatedState{}; }},
                         node.disk.records,
                         Seed{1}};
    FormerFailures{{{former_failures_key, bytes}}, *node.writes, entries}.add(1);
    OwnCommands own{{{own_commands_key, bytes}}, *node.writes, *node.log};
    own.hear_request(gate, {{.target = gate, .index = 1}});
    require(own.newest_skipped() < node.log->first_index(), "only what the log lacks was skipped");
    writer.report({1, Outcome::done});
    node.sync();
    writer.on_log_changed({});
    require(writer.take_notice({}).value_or(Notice{}).body.size() <= notice_bytes_max, "a notice is bounded");
}

void fuzz_console(std::uint64_t version, const Bytes& saved) {
    ConsoleRig console;
    const auto no_topic = [](const Submission&) { return std::string{}; };
    const Bytes bytes =
        upgrade_records({{{command_key(0), saved}}}, NodeId{1}, no_topic).records.at(command_key(0));
    const std::optional<CommandRecord> command = decode_command(bytes);
    console.disk.records[command ? command_key(command->progress.ticket) : last_id_key] = bytes;
    console.disk.records["log/tries/0000000000"] = bytes;
    console.boot();
    for (const StoredEntry& entry : {StoredEntry{.kind = MessageKind::extended, .body = bytes},
                                     StoredEntry{.body = mark_key_list(bytes)}}) {
        if (!bytes.empty() && entry.body.size() <= message_bytes_max) {
            require(console.deliver(entry).verdict != Verdict::repeat, "a first entry is no repeat");
            console.deliver(entry);
        }
    }
    console.submit({.payload = {1}, .retry_key = "a", .targets = {gate}});
    console.submit(urgent("close", {gate}));
    BitReader in{bytes};
    CommandId last;
    code_command_id(in, last, console_stamp_order);
    console.admit(last);
    while (console.stamp()) {
    }
    if (const auto sheet = console.board.offer({{Topic::receipt, gate}, version, bytes})) {
        enter_receipts(console.console->book(), gate, *sheet);
    }
}

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    FuzzedDataProvider input{data, size};
    const char* key =
        input.PickValueInArray({log_state_key, log_copy_key, "log/target/7", "log/name/65536", receipts_key});
    const auto index = input.ConsumeIntegralInRange<LogIndex>(0, entries);
    const auto version = input.ConsumeIntegral<std::uint64_t>();
    const Bytes bytes = input.ConsumeRemainingBytes<std::uint8_t>();
    fuzz_decoders(bytes);
    fuzz_log(key, index, bytes);
    fuzz_console(version, bytes);
    return 0;
}
