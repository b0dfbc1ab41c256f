#include "core/service/roster/duplicate_ids.h"

#include <limits>
#include <utility>

#include "core/base/bits.h"

namespace emberline {

namespace {
// Two of these and a crossing fit a notice's lifetime.
constexpr Stamp repeat_gap = std::chrono::seconds{60} / stamp_tick;
constexpr std::size_t sightings_max = 64;
// Twins answer a command at about the same time. A unit that restarts in between costs only the
// question.
constexpr Stamp sender_memory = std::chrono::seconds{30} / stamp_tick;
constexpr std::size_t senders_max = 256;
}  // namespace

void DuplicateIds::hear_hello(Stamp mesh_time, NodeId sender, BootId boot) {
    auto seen = std::ranges::find(sightings_, sender, &Sighting::node);
    if (seen == sightings_.end()) {
        if (sightings_.size() == sightings_max) {
            sightings_.erase(sightings_.begin());
        }
        seen = sightings_.insert(sightings_.end(), {sender, boot});
    }
    // The twins renew a proof themselves. A neighbour may see one of them long after the other has gone.
    const auto said = said_.find(sender);
    const bool is_proven = said != said_.end() && said->second.kind >= Kind::proof &&
                           mesh_time < said->second.at + repeat_gap * 3 / 2;
    const bool has_returned = seen->before == boot;
    if (is_proven) {
        sightings_.erase(seen);
    } else if (seen->boot != boot) {
        seen->before = std::exchange(seen->boot, boot);
    }
    if (has_returned || (sender == self_ && boot != boot_)) {
        report(mesh_time, sender);
    }
}

std::pair<std::uint64_t, bool> DuplicateIds::Said::rank() const {
    return {kind < Kind::proof ? 0 : std::uint64_t{generation} + 1,
            kind == Kind::answer || kind == Kind::proof};
}

// This node's roster may lag, so a higher generation passes.
bool DuplicateIds::has_ended(NodeId node, UnitGeneration generation) const {
    return generation < present_generation_(node).value_or(0);
}

void DuplicateIds::report(Stamp mesh_time, NodeId node) {
    const bool has_had_several = has_ended(node, 0) || (node == self_ && own_generation_ > 0);
    post(mesh_time, node, has_had_several ? Kind::shared : Kind::proof);
}

void DuplicateIds::hear_receipts(Stamp mesh_time, NodeId target, BootTag tag) {
    if (target == self_) {
        if (tag != tag_of(boot_, may_be_copy(tag))) {
            post(mesh_time, self_, Kind::answer);
        }
        return;
    }
    while (!senders_.empty() &&
           (senders_.size() == senders_max || mesh_time > senders_.front().at + sender_memory)) {
        senders_.pop_front();
    }
    if (std::ranges::any_of(
            senders_, [&](const Sender& sender) { return sender.node == target && sender.tag != tag; })) {
        post(mesh_time, target, Kind::question);
    }
    senders_.push_back({target, tag, mesh_time});
}

void DuplicateIds::ask_after_self(Stamp mesh_time) {
    if (said_.size() < ids_max / 2) {
        post(mesh_time, self_, Kind::question);
    }
}

void DuplicateIds::post(Stamp mesh_time, NodeId node, Kind kind) {
    const Said said{mesh_time, kind, boot_, node == self_ ? own_generation_ : 0};
    if (const auto old = said_.find(node); old != said_.end() && said.rank() <= old->second.rank()) {
        // A third unit leaves twins the time to renew their proof.
        const bool yields = kind == Kind::shared && old->second.kind == Kind::proof;
        if (mesh_time < old->second.at + (yields ? repeat_gap * 3 / 2 : repeat_gap)) {
            return;
        }
    }
    say(node, said);
}

void DuplicateIds::say(NodeId node, const Said& said) {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(said.kind));
    out.bits(static_cast<std::uint64_t>(boot_), boot_bits);
    out.number(said.generation);
    hear(said.at, {{Topic::twin, node}, static_cast<std::uint64_t>(said.at), std::move(out).take()});
}

void DuplicateIds::hear(Stamp mesh_time, const Notice& notice) {
    const NodeId node = notice.key.author;
    BitReader in{notice.body};
    const Said said{static_cast<Stamp>(notice.version),
                    static_cast<Kind>(in.number_up_to(static_cast<std::uint64_t>(Kind::shared))),
                    BootId{in.bits(boot_bits)},
                    static_cast<UnitGeneration>(in.number_up_to(std::numeric_limits<UnitGeneration>::max()))};
    const bool is_sound =
        in.ok() && in.rest().empty() && node != no_node && notice.key == NoticeKey{Topic::twin, node};
    const bool is_timely =
        std::cmp_less_equal(notice.version, mesh_time + 1) && mesh_time < said.at + lifetime;
    if (is_sound && is_timely && gossip_.post(notice)) {
        said_[node] = said;
        if (said.kind >= Kind::proof) {
            std::erase_if(sightings_, [node](const Sighting& seen) { return seen.node == node; });
        }
        if (said_.size() > ids_max) {
            const auto rank = [](const auto& one) {
                return std::pair{one.second.kind != Kind::proof, one.first};
            };
            retire(std::ranges::max_element(said_, {}, rank)->first);
        }
    }
}

void DuplicateIds::retire(NodeId node) {
    gossip_.retire({Topic::twin, node});
    said_.erase(node);
}

bool DuplicateIds::is_claim_to_own_place(const Said& said) const {
    return said.kind == Kind::shared && said.by != boot_ && said.generation == own_generation_ &&
           own_generation_ > 0;
}

void DuplicateIds::step(Stamp mesh_time, std::optional<Stamp> alive_since) {
    for (auto next = said_.begin(); next != said_.end();) {
        if (const auto [node, said] = *next++; mesh_time >= said.at + lifetime) {
            retire(node);
        }
    }
    const auto own = said_.find(self_);
    if (own != said_.end() && own->second.by != boot_ && own->second.at > alive_since.value_or(mesh_time)) {
        const bool is_twin = own->second.generation == own_generation_ && !has_ended(self_, own_generation_);
        const Kind finding = is_twin ? Kind::proof : Kind::shared;
        post(mesh_time, self_, own->second.kind == Kind::question ? Kind::answer : finding);
    } else if (own != said_.end() && alive_since && is_claim_to_own_place(own->second)) {
        say(self_,
            {mesh_time, Kind::shared, boot_, own_generation_});  // if that boot still runs, it has the proof
    }
}

bool DuplicateIds::shares_own_id() const {
    const auto own = said_.find(self_);
    if (own == said_.end() || own->second.kind < Kind::proof) {
        return false;
    }
    return present_generation_(self_) != own_generation_ ||
           (own->second.kind == Kind::proof && own->second.generation == own_generation_);
}

bool DuplicateIds::may_be_replaced(NodeId node, BootId boot) const {
    const auto said = said_.find(node);
    return said != said_.end() && said->second.kind != Kind::question && has_ended(node, 0) &&
           (said->second.by != boot || has_ended(node, said->second.generation));
}

std::vector<NodeId> DuplicateIds::ids() const {
    std::vector<NodeId> ids;
    for (const auto& [node, said] : said_) {
        if (said.kind == Kind::proof && !has_ended(node, said.generation)) {
            ids.push_back(node);
        }
    }
    return ids;
}

}  // namespace emberline
