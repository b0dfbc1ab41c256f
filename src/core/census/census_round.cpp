#include "core/census/census_round.h"

#include <cmath>
#include <utility>

#include "core/base/deadline.h"
#include "core/wire/hello.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

Duration knob(const char* name, int usual) {
    const char* v = std::getenv(name);
    return std::chrono::milliseconds{v ? std::atoi(v) : usual};
}
const Duration outward_hop = knob("K_OUT", 200);
const Duration inward_hop = knob("K_IN", 600);
const Duration window_per_neighbour = knob("K_WIN", 40);
const int tries_max = knob("K_TRIES", 6).count() / 1000;
// A node that is not heard by those nearer claims to be further away, so that others take over.
const int tries_per_level = knob("K_LEVEL", 3).count() / 1000;
// The hello keeps room for the links of twenty neighbours.
const std::size_t rider_bytes_max = knob("K_BYTES", 64).count() / 1000;

}  // namespace

// A field is seldom more hops wide than this. Where it is, the outer levels do not wait for each other.
CensusRound::CensusRound(Instant now, const Setting& setting, int level, Answers own, Seed seed)
    : call_(setting.call),
      random_(seed),
      depth_(static_cast<int>(std::sqrt(static_cast<double>(setting.nodes)))),
      inward_(setting.called + depth_ * outward_hop),
      // A node with a full table stands in a crowd, which may be the whole mesh.
      window_(window_per_neighbour * static_cast<int>(setting.neighbours >= neighbours_max
                                                          ? std::max(setting.nodes, neighbours_max)
                                                          : std::max<std::size_t>(setting.neighbours, 4))),
      level_(level),
      call_due_(level == 0 ? now : soon_after(now)) {
    for (auto& [id, report] : own) {
        carried_[id] = {.report = std::move(report), .due = call_due_};
    }
    plan();
}

Instant CensusRound::turn_of(int level) const {
    return inward_ + (depth_ - level) * inward_hop;
}

Instant CensusRound::soon_after(Instant moment) {
    return moment + random_.between({}, window_);
}

Instant CensusRound::next_try(Instant now) {
    return soon_after(std::max(now, turn_of(level_ - 1)) + window_ + inward_hop);
}

void CensusRound::hear(Instant now, const CensusRider& rider) {
    if (may_come_nearer_) {
        level_ = std::min(level_, rider.level + 1);
    }
    const Instant soon = soon_after(level_ == 0 ? now : std::max(now, turn_of(level_)));
    for (const Answers::value_type& answer : rider.answers) {
        hear_answer(now, rider, answer, soon);
    }
    plan();
}

void CensusRound::hear_answer(Instant now, const CensusRider& rider, const Answers::value_type& answer,
                              Instant soon) {
    const auto [place, is_new] = carried_.try_emplace(answer.first, Carried{answer.second});
    Carried& carried = place->second;
    if (rider.level < level_) {
        carried.has_gone_on = true;
        carried.due.reset();
    } else if (rider.level == level_) {
        if (carried.due && !call_due_) {
            carried.due =
                carried.has_gone_on ? std::nullopt : std::optional{std::max(*carried.due, next_try(now))};
        }
    } else if (!carried.due && (rider.is_repeat || (!carried.has_gone_on && carried.tries == 0))) {
        carried.has_gone_on = carried.has_gone_on || level_ == 0;
        carried.due = soon;
    }
}

std::optional<CensusRider> CensusRound::say(Instant now) {
    if (!is_due(now, due_)) {
        return std::nullopt;
    }
    const bool is_call = std::exchange(call_due_, std::nullopt).has_value();
    std::vector<std::pair<Instant, NodeId>> queue;
    for (const auto& [id, carried] : carried_) {
        if (carried.due && (is_call ? is_due(now, carried.due) : *carried.due <= now + window_)) {
            queue.emplace_back(*carried.due, id);
        }
    }
    std::ranges::sort(queue);
    CensusRider rider{call_, level_};
    const Instant again = next_try(now);
    int most_tries = 0;
    for (const auto& [due, id] : queue) {
        Carried& carried = carried_.at(id);
        rider.answers[id] = carried.report;
        if (rider.answers.size() > 1 && encode_rider(rider).size() > rider_bytes_max) {
            rider.answers.erase(id);
            break;
        }
        if (!carried.has_gone_on) {
            most_tries = std::max(most_tries, ++carried.tries);
        }
        carried.due = carried.has_gone_on || carried.tries >= tries_max ? std::nullopt : std::optional{again};
    }
    rider.is_repeat = most_tries > 1;
    may_come_nearer_ = may_come_nearer_ && is_call;
    if (level_ > 0 && most_tries > 0 && most_tries % tries_per_level == 0) {
        level_ = std::min(level_ + 1, census_level_max);
    }
    plan();
    if (is_due(now, due_)) {
        due_ = soon_after(now);  // neighbours may say the rest
    }
    return rider;
}

void CensusRound::plan() {
    due_ = call_due_;
    for (const auto& [id, carried] : carried_) {
        due_ = earliest({due_, carried.due});
    }
}

}  // namespace emberline
