#include "core/transport/live/turns.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration spell_gap = 2s;
// A burst starts within this time, and more likely late. So if all consoles get one at the same moment, a few
// start, and the rest see them in time.
constexpr std::size_t burst_commands = 4;
constexpr Duration stagger = 1s;
constexpr Duration rush_time = 2400ms;  // from its start, until it would have seen all that started with it
constexpr int rivals_min = 2;

// The pressure is the backlog, and more where messages are long, since their load comes in lumps.
constexpr float long_fragments = 5;
constexpr float pressure_per_fragment = 17;
constexpr float contested_pressure = 150;
// A few short commands add little, and slow fields have such a pressure under a load that they carry.
constexpr float modest_fragments = 2;
// Shares grow below the first, and shrink from the second. The room falls to nothing from the first to the
// third.
constexpr float low_pressure = 90;
constexpr float high_pressure = 125;
constexpr float full_pressure = 180;
constexpr float first_pace_share = 0.5F;
constexpr float doublings_per_s = 0.3F;  // in empty air. The backlog answers seconds late
constexpr float halvings_per_s = 0.5F;
constexpr float credit_max = 2;

constexpr float rate_memory_s = 4;
constexpr float usual_length_messages = 6;

// An urgent message skips its turn, but only now and then, or urgent queues could jam the air in their turn.
constexpr float urgent_debt_max = 0.5F;
constexpr float skipping_pace = 0.1F;
constexpr float urgent_shares = 4;

float seconds(Duration time) {
    return std::chrono::duration<float>(time).count();
}

float first_share(const Turns::Air& air) {
    return first_pace_share * air.pace_max / static_cast<float>(air.sources);
}

}  // namespace

Turns::Turns(Instant now, Seed seed)
    : random_(seed), judged_(now - 2 * spell_gap), taken_(now), spell_{.starts = now} {}

void Turns::follow_spell(Instant now, Duration passed, const Air& air, Queue queue) {
    const bool is_long = queue.commands >= burst_commands;
    // A stalled order interrupts the calls too, but leaves the queue as it was.
    if (passed > spell_gap && queue_.commands <= 1) {
        contest_.reset();
        spell_ = {.starts = now, .usual_starters = air.starters};
        if (is_long) {
            const Duration first_draw = random_.between({}, stagger);
            spell_.starts += std::max(first_draw, random_.between({}, stagger));
        }
    }
    spell_.is_burst = spell_.is_burst || (is_long && now - spell_.starts < stagger);
    queue_ = queue;
}

float Turns::pressure(const Air& air) const {
    return air.backlog + pressure_per_fragment * (std::min(usual_fragments_, long_fragments) - 1);
}

float Turns::room(const Air& air) const {
    return std::clamp((full_pressure - pressure(air)) / (full_pressure - low_pressure), 0.F, 1.F);
}

bool Turns::is_contested(Instant now, const Air& air) const {
    const bool is_rush = spell_.is_burst && now - spell_.starts < rush_time &&
                         air.starters >= rivals_min + 2 * spell_.usual_starters;
    const bool is_modest = queue_.commands < burst_commands && usual_fragments_ < modest_fragments;
    return is_rush || (!is_modest && air.rivals >= rivals_min && pressure(air) >= contested_pressure);
}

Turns::Contest Turns::new_contest(Instant now, const Air& air) {
    Contest contest;
    if (now - spell_.starts >= rush_time) {
        // The others have allowed for what they have seen of it.
        contest.boldness = std::max(1.F, own_rate_ / 2 / first_share(air));
    } else if (spell_.is_burst) {
        usual_fragments_ = std::max(usual_fragments_, long_fragments);  // few have been solved yet
    }
    if (!spell_.is_burst) {
        contest.credit = std::min(credit_max * room(air), seconds(now - taken_) * first_share(air));
    }
    // As if it had come in between two turns, so that those who enter together do not stay in step.
    contest.lot = static_cast<float>(random_.fraction());
    contest.lot *= 0.5F + static_cast<float>(random_.fraction());
    return contest;
}

void Turns::earn(Contest& contest, Duration passed, const Air& air) const {
    const float step_s = seconds(std::min(passed, spell_gap));
    float growth = 0;
    if (pressure(air) < low_pressure) {
        growth = doublings_per_s * std::max(0.F, 1 - air.intake / air.pace_max);
    } else if (pressure(air) >= high_pressure) {
        growth = -halvings_per_s;
    }
    contest.boldness = std::max(1.F, contest.boldness * std::exp2(growth * step_s));
    contest.credit +=
        step_s * first_share(air) * contest.boldness * room(air) * (queue_.is_urgent ? urgent_shares : 1);
}

float Turns::price(const Contest& contest) const {
    return contest.lot * contest.fragments.value_or(usual_fragments_);
}

Turns::Verdict Turns::judge(Instant now, const Air& air, Queue queue) {
    const Duration passed = now - std::exchange(judged_, now);
    urgent_debt_ = std::max(0.F, urgent_debt_ - skipping_pace * seconds(passed));
    own_rate_ *= std::exp(-seconds(passed) / rate_memory_s);
    follow_spell(now, passed, air, queue);
    if (contest_) {
        earn(*contest_, passed, air);
        if (contest_->boldness * first_share(air) >= air.pace_max) {
            contest_.reset();
        }
    } else if (is_contested(now, air)) {
        contest_ = new_contest(now, air);
    }
    skips_ = queue.is_urgent && urgent_debt_ < urgent_debt_max;
    if (skips_) {
        return Verdict::go;
    }
    if (contest_) {
        return contest_->credit >= price(*contest_) ? Verdict::go : Verdict::wait;
    }
    return now < spell_.starts ? Verdict::wait : Verdict::uncontested;
}

void Turns::take(Instant now) {
    taken_ = now;
    skipped_ = skips_;
    if (skips_) {
        urgent_debt_ += 1;
    } else if (contest_) {
        contest_->credit = std::min(contest_->credit - price(*contest_), credit_max);
        contest_->lot = 0.5F + static_cast<float>(random_.fraction());
    }
}

void Turns::note_stamped(int fragments) {
    const auto length = static_cast<float>(fragments);
    own_rate_ += length / rate_memory_s;
    if (std::exchange(skipped_, false)) {
        urgent_debt_ += length - 1;
    } else if (contest_) {
        contest_->fragments = length;
    }
}

void Turns::note_message(std::size_t fragments) {
    usual_fragments_ += (static_cast<float>(fragments) - usual_fragments_) / usual_length_messages;
}

}  // namespace emberline
