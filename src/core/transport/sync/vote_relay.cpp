#include "core/transport/sync/vote_relay.h"

#include <algorithm>
#include <utility>

#include "core/transport/sync/notice_codec.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr unsigned leader_bits = 4;
constexpr unsigned level_bits = 9;
constexpr float levels_per_frame = 4;
// A hop that gains this much is taken at once.
constexpr double full_hop_levels = 6;
constexpr unsigned hop_levels_min = 3;
constexpr double eagerness_max = 0.7;
constexpr int tries_max = 4;
// The last are kept for the node's own slots, since in busy air a borrowed one mostly collides.
constexpr int own_slot_tries = 2;
constexpr int first_tries = 8;  // nobody else has it yet
constexpr Duration retry_gap = 40ms;
constexpr Duration lifetime = 1s;
constexpr std::size_t votes_max = 32;
constexpr std::size_t vote_bytes_max = 64;

}  // namespace

std::optional<unsigned> VoteRelay::level_of(VoterIndex leader) const {
    const std::optional<float> distance = distances_ ? distances_(leader) : std::nullopt;
    if (!distance) {
        return std::nullopt;
    }
    return std::min(static_cast<unsigned>(levels_per_frame * *distance), (1U << level_bits) - 1);
}

bool VoteRelay::start(Instant now, const Notice& notice, VoterIndex leader) {
    const std::optional<unsigned> level = level_of(leader);
    Bytes encoded = encode_notice(notice);
    if (!level || encoded.size() > vote_bytes_max) {
        return false;
    }
    std::erase_if(votes_, [&](const auto& item) { return now >= item.second.expires; });
    if (*level > 0) {
        votes_[fingerprint(notice)] = {leader, std::move(encoded), now + lifetime,
                                       now,    first_tries,        eagerness_max};
    }
    return true;
}

std::vector<Notice> VoteRelay::hear(Instant now, BitReader& in) {
    const auto leader = static_cast<VoterIndex>(in.bits(leader_bits));
    const auto theirs = static_cast<unsigned>(in.bits(level_bits));
    const std::optional<unsigned> ours = level_of(leader);
    std::erase_if(votes_, [&](const auto& item) { return now >= item.second.expires; });
    std::vector<Notice> arrived;
    for (std::uint64_t left = in.number_up_to(votes_max); left > 0; --left) {
        in.raw(0);
        Notice notice = read_notice(in);
        Bytes encoded = encode_notice(notice);
        if (!in.ok() || !ours || votes_.size() >= votes_max || encoded.size() > vote_bytes_max) {
            continue;
        }
        const auto [place, is_new] =
            votes_.try_emplace(fingerprint(notice), Vote{leader, std::move(encoded), now + lifetime, now});
        Vote& vote = place->second;
        const bool was_passed = vote.nearest <= *ours;
        vote.nearest = std::min(vote.nearest, theirs);
        if (theirs <= *ours) {
            // Two that are as near must not each leave it to the other.
            vote.tries = theirs < *ours || vote.tries == tries_max ? 0 : vote.tries;
        } else if (*ours == 0) {
            vote.is_acknowledgement = true;
            vote.tries = 1;
            vote.due = now;
            vote.eagerness = 1;
            arrived.push_back(std::move(notice));
        } else if (!was_passed && vote.eagerness == 0 && theirs >= *ours + hop_levels_min) {
            vote.tries = tries_max;
            const double gain = std::min(1.0, (theirs - *ours) / full_hop_levels);
            vote.eagerness = eagerness_max * gain * gain;
        }
    }
    return arrived;
}

bool VoteRelay::is_busy(Instant now) const {
    return std::ranges::any_of(votes_, [&](const auto& item) { return item.second.is_open(now); });
}

bool VoteRelay::is_due(Instant now) const {
    return std::ranges::any_of(votes_, [&](const auto& item) { return item.second.is_due(now); });
}

double VoteRelay::eagerness(Instant now) const {
    double most = 0;
    for (const auto& [id, vote] : votes_) {
        most = vote.is_due(now) && (vote.is_acknowledgement || vote.tries > own_slot_tries)
                   ? std::max(most, vote.eagerness)
                   : most;
    }
    return most;
}

void VoteRelay::compose(Instant now, BitWriter& out, std::size_t bytes_max) {
    std::optional<VoterIndex> leader;
    Bytes packed;
    sent_.clear();
    for (auto& [id, vote] : votes_) {
        if (vote.is_due(now) && vote.leader == leader.value_or(vote.leader) &&
            packed.size() + vote.encoded.size() <= bytes_max) {
            leader = vote.leader;
            packed.insert(packed.end(), vote.encoded.begin(), vote.encoded.end());
            sent_.push_back(id);
            --vote.tries;
            vote.due = now + retry_gap;
        }
    }
    out.bits(leader.value(), leader_bits);
    out.bits(level_of(*leader).value_or((1U << level_bits) - 1), level_bits);
    out.number(sent_.size());
    out.raw(packed);
}

void VoteRelay::on_send_skipped(Instant now) {
    for (const std::uint64_t id : std::exchange(sent_, {})) {
        if (const auto vote = votes_.find(id); vote != votes_.end()) {
            ++vote->second.tries;
            vote->second.due = now;
        }
    }
}

}  // namespace emberline
