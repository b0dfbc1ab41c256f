#include "core/service/console/leftovers.h"

#include "core/port/crypto.h"
#include "core/service/console/command_record.h"

namespace emberline {

namespace {
constexpr const char* own_key_record = "proof/own-key";
}  // namespace

void disown_leftovers(const NodeConfig& config, Records& records, WriteQueue& writes) {
    if (!config.credentials.signing) {
        return;
    }
    const PublicKey key = public_key_of(*config.credentials.signing);
    const auto saved = records.find(own_key_record);
    if (saved != records.end() && std::ranges::equal(saved->second, key)) {
        return;
    }
    writes.put(own_key_record, {key.begin(), key.end()});
    if (saved == records.end() && config.orders.own_since == 0) {
        return;  // its id has never had another
    }
    for (auto& [name, bytes] : records) {
        std::optional<CommandRecord> command =
            name.starts_with(command_key_prefix) ? decode_command(bytes) : std::nullopt;
        if (command && !is_settled(command->progress.state)) {
            // The disk may be an old one, so only an index settles it.
            command->progress.state =
                command->progress.index ? CommandState::accepted : CommandState::in_doubt;
            bytes = encode_command(*command);
            writes.put(name, bytes);
        }
    }
}

}  // namespace emberline
