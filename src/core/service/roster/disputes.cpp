#include "core/service/roster/disputes.h"

#include <fmt/core.h>

#include "core/disk/records.h"

namespace emberline {

namespace {
constexpr std::uint32_t generation_max = std::numeric_limits<std::uint32_t>::max();

NoticeKey key_of(NodeId id) {
    return {Topic::twin, id, 1};
}
}  // namespace

Disputes::Disputes(GenerationOf generation_of, GossipStore& gossip, const Records& records,
                   WriteQueue* writes)
    : generation_of_(std::move(generation_of)), gossip_(gossip), writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, identities_key_prefix)) {
        BitReader in{bytes};
        const auto id = static_cast<NodeId>(in.bits(node_bits));
        if (in.flag()) {
            if (const UnitIdentity first = read_identity(in); in.ok()) {
                first_[id] = first;
            }
        }
        if (in.flag()) {
            if (const std::uint64_t generation = in.number_up_to(generation_max); in.ok()) {
                disputed_[id] = generation;
                post(id);
            }
        }
    }
}

void Disputes::note(NodeId id, UnitIdentity identity) {
    if (identity.installation == untold_installation) {
        return;
    }
    const auto [known, is_new] = first_.try_emplace(id, identity);
    UnitIdentity& first = known->second;
    if (is_new || identity.generation > first.generation) {
        first = identity;
        save(id);
    } else if (identity.generation == first.generation && identity != first) {
        dispute(id, identity.generation);
    }
}

bool Disputes::is_its(const NoticeKey& key) {
    return key.author != no_node && key == key_of(key.author);
}

void Disputes::hear(const Notice& notice) {
    if (is_its(notice.key) && notice.body.empty() && notice.version <= generation_max) {
        dispute(notice.key.author, notice.version);
    }
}

void Disputes::dispute(NodeId id, std::uint32_t generation) {
    if (const auto [known, is_new] = disputed_.try_emplace(id); is_new || generation > known->second) {
        known->second = generation;
        save(id);
        post(id);
    }
}

// A notice outlasts its dispute, so that gossip stores agree even where rosters do not yet.
void Disputes::post(NodeId id) {
    gossip_.post({key_of(id), disputed_.at(id)});
    if (disputed_.size() > notices_max) {
        gossip_.retire(key_of(std::max(id, std::next(disputed_.begin(), notices_max)->first)));
    }
}

void Disputes::save(NodeId id) {
    if (writes_ == nullptr) {
        return;
    }
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(id), node_bits);
    out.flag(first_.contains(id));
    if (first_.contains(id)) {
        write_identity(out, first_.at(id));
    }
    out.flag(disputed_.contains(id));
    if (disputed_.contains(id)) {
        out.number(disputed_.at(id));
    }
    writes_->put(fmt::format("{}{}", identities_key_prefix, static_cast<unsigned>(id)),
                 std::move(out).take());
}

std::vector<NodeId> Disputes::ids() const {
    std::vector<NodeId> ids;
    for (const auto& [id, generation] : disputed_) {
        if (generation_of_(id) == generation) {
            ids.push_back(id);
        }
    }
    return ids;
}

}  // namespace emberline
