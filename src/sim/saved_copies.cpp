#include "sim/saved_copies.h"

#include <algorithm>

#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/entry/command_pack.h"
#include "core/replica/view/codec.h"

namespace emberline {
namespace {

constexpr std::string_view message_key_prefix = "order/parcel/";

bool begins_history(NodeId node, const WriteBatch& batch) {
    const auto record = batch.records.find("order/history");
    return record != batch.records.end() && record->second &&
           read_order_as<History>(*record->second).value_or(History{}).first == node;
}

}  // namespace

void SavedCopies::see_view(const Membership& membership) {
    if (!membership.source_indexes.empty()) {
        Stamp& since = voters_since_.try_emplace(membership.voter_indexes, membership.start).first->second;
        since = std::min(since, membership.start);
    }
}

void SavedCopies::see_write(NodeId node, const WriteBatch& batch, TrueTime now,
                            std::optional<TrueTime> time_zero, const Dictionary& dictionary) {
    for (const auto& [key, value] : batch.records) {
        if (!value || !key.starts_with(message_key_prefix)) {
            continue;
        }
        const Message message = ordering::decode<Message>(*value).value();
        if (message.kind == MessageKind::control) {
            continue;
        }
        const TrueTime stamped = time_zero ? std::max(now, *time_zero + message.stamp * stamp_tick) : now;
        for (Draft& command : commands_in(message)) {
            const StoredEntry entry{.stamp = message.stamp,
                                    .kind = command.kind,
                                    .body = std::move(command.body),
                                    .dictionary = dictionary};
            copies_of(entry, stamped).nodes.insert(node);
        }
    }
    if (begins_history(node, batch)) {
        for (const auto& [index, bytes] : batch.entries) {
            StoredEntry entry = decode_stored(bytes).value();
            entry.dictionary = dictionary;
            copies_of(entry, now).begins_history = true;
        }
    }
}

SavedCopies::Copies& SavedCopies::copies_of(const StoredEntry& command, TrueTime saved) {
    const std::pair name{command.stamp, digest_of(open_entry(0, command).payload)};
    return copies_.try_emplace(name, Copies{.first = saved}).first->second;
}

void SavedCopies::forget_before(Stamp stamp) {
    copies_.erase(copies_.begin(), copies_.lower_bound({stamp, 0}));
}

bool SavedCopies::has_majority(Stamp stamp, Digest digest) const {
    const auto found = copies_.find({stamp, digest});
    if (found == copies_.end() || found->second.begins_history) {
        return found != copies_.end();
    }
    return std::ranges::any_of(voters_since_, [&](const auto& seated) {
        const auto& [voters, since] = seated;
        const auto savers =
            std::ranges::count_if(voters, [&](NodeId voter) { return found->second.nodes.contains(voter); });
        return since < stamp && 2 * savers > std::ssize(voters);
    });
}

TrueTime SavedCopies::first_saved(Stamp stamp, Digest digest) const {
    return copies_.at({stamp, digest}).first;
}

}  // namespace emberline
