#include "core/transport/live/watermark_lead.h"

namespace emberline {

namespace {

// The share of the neighbours that a frame reaches: one of theirs, and one of this node's.
constexpr float overheard_share = 0.35F;
constexpr float own_share = 0.6F;

// Of each slot of lead. A holding stands for all the clocks, and a commit point for all the votes too.
constexpr float watermark_value = 0.03F;
constexpr float holding_value = 0.1F;
constexpr float commit_point_value = 0.2F;
// A few hops' worth. One frame makes up a longer lead just as well, as after a lull.
constexpr float useful_lead_max = 24;
// Longer leads still decide which watermarks go first.
constexpr float lead_max = 100;
// When a load ends, nothing makes up for a frame that is lost at a neck. There a watermark that has passed
// the newest message stays news until the mean lag shows that at most this share of the neighbours can be
// short of that message.
constexpr float unaware_share_max = 0.01F;

}  // namespace

void WatermarkLead::Around::raise(Stamp told, float share, float inward) {
    if (told > newest_) {
        flow += 0.15F * (inward - flow);
        lag_ = std::min(lead_max, lag_ + static_cast<float>(told - newest_));
        newest_ = told;
    }
    lag_ -= share * std::max(0.F, lag_ - static_cast<float>(newest_ - told));
}

float WatermarkLead::Around::lead_of(Stamp mine) const {
    return std::clamp(static_cast<float>(mine - newest_) + lag_, 0.F, lead_max);
}

float WatermarkLead::Around::useful_lead_of(Stamp mine, Stamp newest_message, bool at_neck) const {
    const bool is_past_all =
        (at_neck ? unaware_share_max : 1) * static_cast<float>(newest_ - newest_message) >= lag_;
    return is_past_all ? 0 : std::min(lead_of(mine), useful_lead_max);
}

void WatermarkLead::raise(const Report& report, const WatermarkList& list, float share) {
    for (SourceIndex source_index = 0; source_index < list.sources.size(); ++source_index) {
        if (const auto& watermark = list.sources[source_index]) {
            clocks_[source_index].raise(watermark->clock, share, inward);
        }
    }
    for (VoterIndex voter_index = 0; voter_index < list.held.size(); ++voter_index) {
        if (const auto& held = list.held[voter_index]) {
            held_[voter_index].raise(*held, share, inward);
        }
    }
    holding_.raise(report.holding.through, share);
    commit_point_.raise(report.commit_point.through, share);
}

void WatermarkLead::hear(const Report& report, const WatermarkList& list) {
    raise(report, list, overheard_share);
}

void WatermarkLead::expect_mine_heard(const Report& report, const WatermarkList& list) {
    inward = 1;
    raise(report, list, own_share);
}

float WatermarkLead::value(const Watermarks& watermarks, Stamp newest_message, bool at_neck) const {
    float lead = 0;
    for (SourceIndex source_index = 0; source_index < watermarks.sources.size(); ++source_index) {
        const Stamp clock = watermarks.sources[source_index].clock;
        lead += clock > watermarks.holding.through
                    ? weight_clock(source_index) * clocks_[source_index].useful_lead_of(clock, newest_message, at_neck)
                    : 0;
    }
    for (VoterIndex voter_index = 0; voter_index < watermarks.held.size(); ++voter_index) {
        const Stamp held = watermarks.held[voter_index];
        lead +=
            held > watermarks.stable ? weight_held(voter_index) * held_[voter_index].useful_lead_of(held, newest_message, at_neck) : 0;
    }
    return watermark_value * lead +
           (core ? K(WH,1) : K(WO,1)) * holding_value * holding_.useful_lead_of(watermarks.holding.through, newest_message, at_neck) +
           K(WP,1) * commit_point_value *
               commit_point_.useful_lead_of(watermarks.commit_point.through, newest_message, at_neck);
}

}  // namespace emberline
