#include "core/transport/sync/anti_entropy.h"

#include <set>

#include "core/base/backoff.h"
#include "core/base/deadline.h"
#include "core/transport/sync/packet_kind.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// A flood that is passing mends most differences by itself in this time.
constexpr Duration flood_passes = 400ms;
// Whoever may lack something speaks first: one list from it does what a dozen from its neighbours would.
constexpr Duration ask_delay_min = 50ms;
constexpr Duration ask_delay_max = 150ms;
constexpr Duration tell_delay_min = 250ms;
constexpr Duration tell_delay_max = 600ms;
// While commit points move, frames are frequent enough to show a neighbour that it lags.
constexpr Duration quiet_after = 1500ms;
// A view change takes less than this.
constexpr Duration votes_linger = 8s;
// A mere suspicion starts at the slowest of the urgent tries.
constexpr unsigned suspicion_tries = 9;
constexpr Backoff retry{.first = 250ms, .quick_tries = 5, .longest = 60s};
// While the order may be waiting, one try a minute through a lossy link would stop it for minutes. So tries
// go on unprompted, from one hello of the neighbour to the next.
constexpr Backoff urgent_retry{.first = retry.first, .quick_tries = retry.quick_tries, .longest = 1s};
constexpr Duration urgent_for = 60s;
// A neighbour that is behind in the order is told so this often, unless it answers.
constexpr unsigned tells_max = 3;
constexpr int resends_per_age = 12;
// Besides the one that an inventory names, about two neighbours answer it.
constexpr double volunteer_chance = 0.25;

// An inventory lists short tags. Each has a fresh salt, so a clash of two tags hides a notice only once.
constexpr unsigned tag_bits = 12;
constexpr unsigned salt_bits = 8;
constexpr std::size_t tags_per_page_max = 140;
constexpr std::size_t tags_per_page_mean = 100;
constexpr std::size_t pages_max = 256;

std::uint64_t tag_of(BlobId id, std::uint64_t salt) {
    return Random(Seed{(salt << blob_id_bits) | id}).below(std::uint64_t{1} << tag_bits);
}

struct Page {
    std::size_t count = 1;
    std::size_t number = 0;
    [[nodiscard]] bool covers(BlobId id) const { return id % count == number; }
};

}  // namespace

void AntiEntropy::follow(Instant now, const PeerSummary& ours) {
    if (ours.committed_messages != ours_.committed_messages) {
        commit_point_moved_ = now;
    }
    view_entered_ = ours.view != ours_.view ? now : view_entered_;
    if (ours.view != ours_.view || !gossip_.holds_votes()) {
        votes_since_.reset();
    }
    if (gossip_.holds_votes()) {
        votes_since_ = votes_since_.value_or(now);
    }
    if (ours.view != ours_.view || ours.notices != ours_.notices) {
        notices_changed_ = now;
        std::erase_if(disputes_, [](const Dispute& dispute) { return dispute.difference == Difference{}; });
        for (Dispute& dispute : disputes_) {
            dispute.due.reset();
        }
    }
    ours_ = ours;
}

void AntiEntropy::hear_summary(Instant now, NodeId neighbour, const PeerSummary& theirs) {
    const bool quiet_and_ahead =
        theirs.committed_messages < ours_.committed_messages && now - commit_point_moved_ >= quiet_after;
    const Difference difference{std::int64_t{ours_.view} - std::int64_t{theirs.view},
                                static_cast<std::uint8_t>(ours_.notices ^ theirs.notices),
                                quiet_and_ahead ? ours_.committed_messages - theirs.committed_messages : 0};
    if (difference == Difference{}) {
        std::erase_if(disputes_, [&](const Dispute& dispute) {
            return dispute.neighbour == neighbour && dispute.difference != difference;
        });
        suspect_clash(now, neighbour);
        return;
    }
    // Until it has the decision, a neighbour that is the only way on cuts the mesh in two, however many of
    // its other frames arrive.
    if (const Duration age = now - view_entered_;
        difference.views == 1 && age > flood_passes && now - decisions_resent_ > age / resends_per_age) {
        decisions_resent_ = now;
        gossip_.resend_decisions(now);
    }
    const bool they_lag =
        difference.views > 0 ||
        (difference.views == 0 && (difference.notices == 0 || gossip_.had_digest(theirs.notices)));
    if (they_lag && now - notices_changed_ < flood_passes) {
        return;
    }
    raise(now, dispute_over(now, difference), neighbour, they_lag);
}

// One pair of gossip stores in 255 has equal digests, and keeps them however many notices both learn. A view
// change that lingers is a reason to compare in full.
void AntiEntropy::suspect_clash(Instant now, NodeId neighbour) {
    if (now - votes_since_.value_or(now) < votes_linger) {
        return;
    }
    Dispute& dispute = dispute_over(now, {});
    dispute.tries = std::max(dispute.tries, suspicion_tries);
    raise(now, dispute, neighbour, true);
}

void AntiEntropy::note_symbol(Instant now, NodeId neighbour, bool incomplete) {
    Dispute& dispute = dispute_over(now, {});
    dispute.neighbour = neighbour;
    dispute.heard = now;
    dispute.they_lag = false;
    dispute.due = incomplete ? std::optional{now + flood_passes} : std::nullopt;
}

void AntiEntropy::raise(Instant now, Dispute& dispute, NodeId neighbour, bool they_lag) {
    dispute.neighbour = neighbour;
    dispute.heard = now;
    dispute.they_lag = they_lag;
    if (!dispute.due && now >= dispute.quiet_until) {
        // What a neighbour in the view before lacks is plain without lists, and the order may wait for it.
        if (dispute.difference.views == 1 && dispute.tries < tells_max) {
            gossip_.resend_decisions(now);
        }
        dispute.due = now + (they_lag ? random_.between(tell_delay_min, tell_delay_max)
                                      : random_.between(ask_delay_min, ask_delay_max));
    }
}

AntiEntropy::Dispute& AntiEntropy::dispute_over(Instant now, const Difference& difference) {
    if (const auto known = std::ranges::find(disputes_, difference, &Dispute::difference);
        known != disputes_.end()) {
        return *known;
    }
    if (disputes_.size() == disputes_max_) {
        disputes_.erase(std::ranges::min_element(disputes_, {}, &Dispute::heard));
    }
    return disputes_.emplace_back(Dispute{.difference = difference, .quiet_until = now});
}

bool AntiEntropy::is_urgent(Instant now, const Dispute& dispute) const {
    const std::int64_t views_ahead = dispute.difference.views;
    return (views_ahead < 0 || (views_ahead == 0 && gossip_.holds_votes())) &&
           now - dispute.heard < urgent_for;
}

void AntiEntropy::count_try(Instant now) {
    for (Dispute& dispute : disputes_) {
        const bool urgent = is_urgent(now, dispute);
        const Backoff& backoff = urgent ? urgent_retry : retry;
        if (dispute.due) {
            dispute.quiet_until = now + backoff.after(++dispute.tries, random_);
            // In a quiet mesh no further frame may come to show that the answer was lost.
            const bool waits_for_us = dispute.difference.views > 0 || dispute.difference.messages_behind > 0;
            const unsigned tells = waits_for_us ? tells_max : 0;
            const bool unprompted = urgent || dispute.tries < (dispute.they_lag ? tells : retry.quick_tries);
            dispute.due = unprompted ? std::optional{dispute.quiet_until} : std::nullopt;
        } else if (dispute.tries >= retry.quick_tries) {
            dispute.quiet_until = now + backoff.after(dispute.tries, random_);
        }
    }
}

std::optional<Instant> AntiEntropy::due() const {
    std::optional<Instant> first = next_page_ > 0 ? std::optional{Instant::min()} : std::nullopt;
    for (const Dispute& dispute : disputes_) {
        first = earliest({first, dispute.due});
    }
    return first;
}

void AntiEntropy::compose(Instant now, BitWriter& out) {
    const auto pressing = std::ranges::max_element(disputes_, {}, [](const Dispute& dispute) {
        return std::tuple{dispute.due.has_value(), !dispute.they_lag, dispute.heard};
    });
    std::vector<BlobId> ids = gossip_.known(now);
    Page page{.count = std::min(ids.size() / tags_per_page_mean + 1, pages_max)};
    page.number = next_page_ % page.count;
    next_page_ = (page.number + 1) % page.count;
    std::erase_if(ids, [&](BlobId id) { return !page.covers(id); });
    ids.resize(std::min(ids.size(), tags_per_page_max));
    const std::uint64_t salt = random_.next() >> (64 - salt_bits);

    write_kind(out, PacketKind::inventory);
    out.bits(static_cast<std::uint64_t>(pressing == disputes_.end() ? no_node : pressing->neighbour),
             node_bits);
    out.number(page.count - 1);
    out.number(page.number);
    out.bits(salt, salt_bits);
    out.number(ids.size());
    for (const BlobId id : ids) {
        out.bits(tag_of(id, salt), tag_bits);
    }
    if (next_page_ == 0) {
        count_try(now);
    }
}

void AntiEntropy::hear_inventory(Instant now, NodeId neighbour, BitReader& in) {
    const bool names_us = static_cast<NodeId>(in.bits(node_bits)) == self_;
    Page page{.count = static_cast<std::size_t>(in.number_up_to(pages_max - 1)) + 1};
    page.number = in.number_up_to(page.count - 1);
    const std::uint64_t salt = in.bits(salt_bits);
    std::set<std::uint64_t> tags;
    for (std::uint64_t left = in.number_up_to(tags_per_page_max); left > 0; --left) {
        tags.insert(in.bits(tag_bits));
    }
    if (!in.ok()) {
        return;
    }

    if (names_us || random_.chance(volunteer_chance)) {
        for (const BlobId id : gossip_.held()) {
            if (page.covers(id) && !tags.contains(tag_of(id, salt))) {
                gossip_.resend(now, id, names_us);
            }
        }
    }
    for (const BlobId id : gossip_.known(now)) {
        tags.erase(tag_of(id, salt));
    }
    if (tags.empty()) {
        // Our own list would fetch nothing that theirs will not.
        count_try(now);
    } else if (names_us) {
        // They hear us and have something new, so asking will work, whatever failed before.
        const auto known = std::ranges::find(disputes_, neighbour, &Dispute::neighbour);
        Dispute& dispute = known != disputes_.end() ? *known : dispute_over(now, {});
        dispute.quiet_until = now;
        raise(now, dispute, neighbour, false);
    }
}

}  // namespace emberline
