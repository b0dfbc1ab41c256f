#include "core/service/receipt/receipt_waves.h"

#include <ranges>
#include <utility>

#include "core/base/deadline.h"
#include "core/base/random.h"
#include "core/entry/address.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t answers_max = 256;
// After a delivery. A unit that has been slow to act waits the longer for the others. Each wave is a little
// past a whole second, so that a unit which acts in just that time has saved its outcome.
constexpr Duration first_wave = 200ms;
constexpr Duration second_wave = 1200ms;
constexpr Duration wave_gap = 3s;
// "Delivered" waits so long for an outcome to take its place.
constexpr Duration outcome_wait = 5s;

// The air cannot carry the receipts that the last entries call for, if they are so many within so long.
constexpr int receipts_max = 2200;
constexpr Stamp load_span = 8s / stamp_tick;
constexpr LogIndex load_entries_max = 64;
// Members then answer each console only once in so many ticks, for all its entries.
constexpr Stamp period = 2048;
// A receipt also speaks of the entries that were told so lately, and so makes up for one that is late or
// lost.
constexpr Duration memory = 25s;

Duration wave_after(Duration taken) {
    return taken <= first_wave ? first_wave
                               : second_wave + (taken - second_wave + wave_gap - 1us) / wave_gap * wave_gap;
}

bool is_overloaded(Log& log, const Entry& entry) {
    int receipts = 0;
    for (LogIndex back = 0; back < std::min(load_entries_max, entry.index) && receipts <= receipts_max;
         ++back) {
        const std::optional<Entry> earlier = log.entry(entry.index - back);
        if (!earlier || earlier->stamp + load_span < entry.stamp) {
            break;
        }
        receipts += std::min(crowd_of(*earlier), receipts_max / 2);  // one command to all is no load
    }
    return receipts > receipts_max;
}

}  // namespace

ReceiptWaves::Answer& ReceiptWaves::answer_to(Instant now, const Entry& entry) {
    if (const auto known = answers_.find(entry.index); known != answers_.end()) {
        return known->second;
    }
    if (answers_.size() == answers_max) {
        answers_.erase(answers_.begin());
    }
    return answers_[entry.index] = {entry.console, entry.zone ? entry.zone->name : "", now,
                                    is_overloaded(log_, entry)};
}

void ReceiptWaves::note(Instant now, Stamp mesh_time, const Entry& entry, TargetReceipt::Word word) {
    Answer& answer = answer_to(now, entry);
    const Duration taken = word == TargetReceipt::Word::delivered ? outcome_wait : now - answer.delivered;
    answer.word = word;
    answer.at = answer.delivered + wave_after(taken);
    answer.is_due = true;
    answer.is_repeat = false;
    if (answer.is_paced) {
        // Each zone and console has a turn of its own.
        Random lots{
            Seed{(std::uint64_t{code_of(answer.zone)} << 16U) + static_cast<std::uint64_t>(entry.console)}};
        const Stamp past =
            mesh_time + (answer.at - now) / stamp_tick + static_cast<Stamp>(lots.below(period));
        answer.at += (period - 1 - past % period) * stamp_tick;
    }
    find_deadline();
}

bool ReceiptWaves::repeat(Instant now, const Entry& entry, TargetReceipt::Word word) {
    Answer& answer = answer_to(now, entry);
    if (!answer.is_due) {
        answer.word = word;
        answer.at = now + first_wave;
        answer.is_due = !std::exchange(answer.is_repeat, true);
        find_deadline();
    }
    return answer.is_due;
}

void ReceiptWaves::find_deadline() {
    deadline_.reset();
    for (const Answer& answer : answers_ | std::views::values) {
        deadline_ = answer.is_due ? earliest({deadline_, answer.at}) : deadline_;
    }
}

std::vector<TargetReceipt> ReceiptWaves::take(Instant now) {
    std::vector<TargetReceipt> receipts;
    if (!is_due(now, deadline_)) {
        return receipts;
    }
    // Those of one wave differ by the rounding of mesh time.
    const Instant until = now + 2 * stamp_tick;
    for (auto newest = answers_.rbegin(); newest != answers_.rend(); ++newest) {
        Answer& answer = newest->second;
        if (answer.at > until || !std::exchange(answer.is_due, false)) {
            continue;
        }
        TargetReceipt& receipt = receipts.emplace_back(
            TargetReceipt{.index = newest->first, .word = answer.word, .is_of_crowd = true});
        for (auto& [index, other] : std::ranges::subrange{std::next(newest), answers_.rend()}) {
            const bool is_alike = other.word == answer.word && other.console == answer.console &&
                                  other.zone == answer.zone && !answer.zone.empty();
            if (is_alike && (answer.is_repeat || other.at > now - memory) &&
                receipt.earlier.size() < earlier_entries_max) {
                receipt.earlier.push_back(index);
                other.is_due = false;
            }
        }
    }
    find_deadline();
    return receipts;
}

}  // namespace emberline
