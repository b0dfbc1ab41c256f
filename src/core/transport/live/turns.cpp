#include "core/transport/live/turns.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/replica/message.h"
#include "core/transport/knob.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

Duration ms(float v) { return std::chrono::milliseconds{static_cast<int>(v)}; }
const float on = knob("B", 1);
const Duration sight_time = ms(knob("SIGHT", 800));
const int unseen_max = static_cast<int>(knob("UNSEEN", 99));
const Duration stagger = ms(knob("STAG", 1000));
const float short_backlog = knob("LOW", 90);
const float contested_backlog = knob("MID", 125);
const float full_backlog = knob("HIGH", 180);
const float doublings_per_s = knob("GAIN", 0.3F);
const float first_share = knob("AIM", 0.5F);
const float entry = knob("ENT", 150);
const float modest = knob("MOD", 260);
constexpr float halvings_per_s = 0.5F;
constexpr std::size_t burst_commands = 4;
constexpr int rivals_min = 2;
constexpr Duration spell_gap = 2s;
constexpr float rate_memory_s = 4;
constexpr float first_credit = 2;
constexpr float urgent_weight = 4;
constexpr float urgent_debt_max = 0.5F;
constexpr float urgent_pace = 0.1F;

float seconds(Duration time) {
    return std::chrono::duration<float>(time).count();
}

float room_of(const Turns::Air& air) {
    return std::clamp((full_backlog - air.backlog) / (full_backlog - short_backlog), 0.F, 1.F);
}

float even_share(const Turns::Air& air) {
    return first_share * air.pace_max / static_cast<float>(air.sources);
}

}  // namespace

void Turns::follow_spell(Instant now, Duration passed, const Air& air, Queue queue) {
    // A stalled order interrupts the calls too, but leaves the queue as it was.
    if (!spell_ || (passed > spell_gap && queue_.commands <= 1)) {
        contest_.reset();
        spell_ = Spell{.starts = now + (queue.commands >= burst_commands ? std::max(random_.between({}, stagger), random_.between({}, stagger)) : Duration{}), .usual_starters = air.starters};
    }
    spell_->is_burst = spell_->is_burst || (is_unseen(now) && queue.commands >= burst_commands);
    queue_ = queue;
}

bool Turns::is_unseen(Instant now) const {
    return now - spell_->first_stamp.value_or(now) < sight_time;
}

bool Turns::is_contested(Instant now, const Air& air) const {
    const bool is_rush = spell_->is_burst && now - spell_->first_stamp.value_or(now) < 3 * sight_time &&
                         air.starters >= rivals_min + 2 * spell_->usual_starters;
    return is_rush || (air.rivals >= rivals_min && air.backlog >= (queue_.commands < burst_commands && usual_fragments_ < 2 ? modest : entry));
}

void Turns::enter_contest(Instant now, const Air& air) {
    const float seen_rate = now - spell_->starts > 3 * sight_time ? own_rate_ : 0;
    contest_ = Contest{.boldness = std::max(1.F, seen_rate / even_share(air) / 2),
                       .credit = spell_->is_burst ? 0 : std::min(first_credit * room_of(air), seconds(now - taken_) * even_share(air)),
                       .lot = static_cast<float>(random_.fraction())};
    contest_->lot *= 0.6F + static_cast<float>(random_.fraction());
    if (spell_->is_burst) {
        usual_fragments_ = std::max(usual_fragments_, 5.F);
    }
}

void Turns::earn(Duration passed, const Air& air, Queue queue) {
    const float step_s = seconds(std::min(passed, spell_gap));
    const float growth = air.backlog < short_backlog        ? doublings_per_s * std::max(0.F, 1 - air.intake / air.pace_max)
                         : air.backlog >= contested_backlog ? -halvings_per_s
                                                            : 0;
    Contest& contest = *contest_;
    contest.boldness = std::max(1.F, contest.boldness * std::exp2(growth * step_s));
    contest.credit += step_s * even_share(air) * room_of(air) * contest.boldness * (queue.is_urgent ? urgent_weight : 1);
    contest.price = contest.lot * contest.fragments.value_or(usual_fragments_);
}

Turns::Verdict Turns::judge(Instant now, const Air& seen, Queue queue) {
    static const float extra = knob("EX", 17);
    Air air = seen;
    air.backlog += extra * std::min(4.F, usual_fragments_ - 1);
    if (on == 0) {
        return Verdict::uncontested;
    }
    const Duration passed = now - std::exchange(judged_, now);
    urgent_debt_ = std::max(0.F, urgent_debt_ - urgent_pace * seconds(passed));
    own_rate_ *= std::exp(-seconds(passed) / rate_memory_s);
    follow_spell(now, passed, air, queue);
    if (contest_) {
        earn(passed, air, queue);
        if (contest_->boldness * even_share(air) >= air.pace_max) {
            contest_.reset();
        }
    } else if (is_contested(now, air)) {
        enter_contest(now, air);
        earn({}, air, queue);
    }
    skips_ = queue.is_urgent && urgent_debt_ < urgent_debt_max;
    if (skips_) {
        return Verdict::go;
    }
    if (contest_) {
        return contest_->credit >= contest_->price ? Verdict::go : Verdict::wait;
    }
    const bool waits = now < spell_->starts || (is_unseen(now) && spell_->fragments >= unseen_max);
    return waits ? Verdict::wait : Verdict::uncontested;
}

void Turns::take(Instant now) {
    if (!spell_) {
        return;
    }
    taken_ = now;
    skipped_ = skips_;
    spell_->first_stamp = spell_->first_stamp.value_or(now);
    if (contest_ && !skips_) {
        contest_->credit = std::min(contest_->credit - contest_->price, first_credit);
        contest_->lot = 0.5F + static_cast<float>(random_.fraction());
    }
}

void Turns::note_message(std::size_t fragments) {
    usual_fragments_ += (static_cast<float>(fragments) - usual_fragments_) / 6;
}

void Turns::note_stamped(int fragments) {
    if (!spell_) {
        return;
    }
    own_rate_ += static_cast<float>(fragments) / rate_memory_s;
    spell_->fragments = std::min(spell_->fragments + fragments, unseen_max);
    if (std::exchange(skipped_, false)) {
        urgent_debt_ += static_cast<float>(fragments);
    } else if (contest_) {
        contest_->fragments = static_cast<float>(fragments);
    }
}

}  // namespace emberline
