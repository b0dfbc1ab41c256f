#include "record/stall.h"

#include <algorithm>

namespace emberline {
namespace {

// A command that was never accepted or delivered may have died with its console's power, unsaved.
TrueTime end_of_hope(const Scenario& scenario, const CommandRow& row) {
    const auto cut = std::ranges::find_if(scenario.faults, [&](const Fault& fault) {
        return fault.cuts_power() && fault.at >= row.submitted &&
               std::ranges::binary_search(fault.nodes, row.console);
    });
    return row.accepted || cut == scenario.faults.end() ? scenario.duration
                                                        : std::min(cut->at, scenario.duration);
}

// When each command waited at a connected console, sorted by start.
std::vector<Spell> waits_of(const Record& record, const Connectivity& connectivity,
                            const Arrivals& arrivals) {
    std::vector<Spell> waits;
    for (std::size_t command = 0; command < record.commands.size(); ++command) {
        const CommandRow& row = record.commands[command];
        if (row.refused) {
            continue;
        }
        const TrueTime delivered = arrivals.first_connected(command);
        const TrueTime until = delivered == forever ? end_of_hope(record.scenario, row) : delivered;
        const auto spells = connectivity.spells(record.scenario.index_of(row.console));
        for (auto spell = std::ranges::upper_bound(spells, row.submitted, {}, &Spell::until);
             spell != spells.end() && spell->from < until; ++spell) {
            waits.push_back({std::max(spell->from, row.submitted), std::min(spell->until, until)});
        }
    }
    std::ranges::sort(waits, {}, &Spell::from);
    return waits;
}

std::vector<Spell> joined(const std::vector<Spell>& sorted) {
    std::vector<Spell> spells;
    for (const Spell& spell : sorted) {
        if (!spells.empty() && spell.from <= spells.back().until) {
            spells.back().until = std::max(spells.back().until, spell.until);
        } else {
            spells.push_back(spell);
        }
    }
    return spells;
}

}  // namespace

Spell longest_stall(const Record& record, const Connectivity& connectivity, const Arrivals& arrivals) {
    std::vector<TrueTime> news{forever};
    for (std::size_t command = 0; command < record.commands.size(); ++command) {
        news.push_back(arrivals.first_connected(command));
    }
    std::ranges::sort(news);

    Spell longest{.until = TrueTime::zero()};
    for (const Spell& wait : joined(waits_of(record, connectivity, arrivals))) {
        for (TrueTime from = wait.from; from < wait.until;) {
            const TrueTime until = std::min(*std::ranges::upper_bound(news, from), wait.until);
            if (until - from > longest.until - longest.from) {
                longest = {from, until};
            }
            from = until;
        }
    }
    return longest;
}

}  // namespace emberline
