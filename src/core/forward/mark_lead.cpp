#include "core/forward/mark_lead.h"

namespace emberline {

namespace {

// The share of the neighbours that a frame reaches: one of theirs, and one of this node's.
constexpr float overheard_share = 0.35F;
constexpr float own_share = 0.6F;

// Of each slot of lead. A holding stands for all the clocks, and a frontier for all the votes too.
constexpr float mark_value = 0.03F;
constexpr float holding_value = 0.1F;
constexpr float frontier_value = 0.2F;
// A few hops' worth. One frame makes up a longer lead just as well, as after a lull.
constexpr float lead_max = 24;

}  // namespace

void MarkLead::Around::raise(Stamp told, float share) {
    if (told > newest_) {
        lag_ = std::min(lead_max, lag_ + static_cast<float>(told - newest_));
        newest_ = told;
    }
    lag_ -= share * std::max(0.F, lag_ - static_cast<float>(newest_ - told));
}

float MarkLead::Around::lead_of(Stamp mine, Stamp newest_parcel) const {
    const bool is_past_all = static_cast<float>(newest_ - newest_parcel) >= lag_;
    return is_past_all ? 0 : std::clamp(static_cast<float>(mine - newest_) + lag_, 0.F, lead_max);
}

void MarkLead::raise(const Report& report, const MarkList& list, float share) {
    for (Lane lane = 0; lane < list.sources.size(); ++lane) {
        if (const auto& mark = list.sources[lane]) {
            clocks_[lane].raise(mark->clock, share);
        }
    }
    for (Seat seat = 0; seat < list.held.size(); ++seat) {
        if (const auto& held = list.held[seat]) {
            held_[seat].raise(*held, share);
        }
    }
    holding_.raise(report.holding.through, share);
    frontier_.raise(report.frontier.through, share);
}

void MarkLead::hear(const Report& report, const MarkList& list) {
    raise(report, list, overheard_share);
}

void MarkLead::expect_mine_heard(const Report& report, const MarkList& list) {
    raise(report, list, own_share);
}

float MarkLead::value(const Marks& marks, Stamp newest_parcel) const {
    float lead = 0;
    for (Lane lane = 0; lane < marks.sources.size(); ++lane) {
        const Stamp clock = marks.sources[lane].clock;
        lead += clock > marks.holding.through ? clocks_[lane].lead_of(clock, newest_parcel) : 0;
    }
    for (Seat seat = 0; seat < marks.held.size(); ++seat) {
        const Stamp held = marks.held[seat];
        lead += held > marks.stable ? held_[seat].lead_of(held, newest_parcel) : 0;
    }
    return mark_value * lead + holding_value * holding_.lead_of(marks.holding.through, newest_parcel) +
           frontier_value * frontier_.lead_of(marks.frontier.through, newest_parcel);
}

}  // namespace emberline
