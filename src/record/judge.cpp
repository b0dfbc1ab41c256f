#include <algorithm>

#include "record/arrivals.h"
#include "record/figures.h"
#include "record/recovery.h"
#include "record/report.h"
#include "record/stall.h"
#include "record/verdicts.h"

namespace emberline {
namespace {

void for_each_sighting(const Record& record, const auto& see) {
    record.deliveries([&](const DeliveryRow& row) {
        Sighting sighting{row, record.scenario.index_of(row.node), std::nullopt};
        const auto command = std::ranges::lower_bound(record.commands, row.command, {}, &CommandRow::id);
        if (command != record.commands.end() && command->id == row.command) {
            sighting.command = static_cast<std::size_t>(command - record.commands.begin());
        }
        see(sighting);
    });
}

PromiseVerdict verdict_of(std::string name, const Findings& violations, std::uint64_t cases,
                          std::string_view what) {
    if (violations.any()) {
        return {std::move(name), Judgement::broken, violations.text()};
    }
    return {std::move(name), cases > 0 ? Judgement::held : Judgement::not_judged,
            fmt::format("{} {} checked", cases, what)};
}

}  // namespace

bool RunReport::failed() const {
    return !safe || !complete ||
           std::ranges::count(promises, Judgement::broken, &PromiseVerdict::judgement) > 0;
}

bool RunReport::passed() const {
    return !failed() && std::ranges::count(promises, Judgement::missed, &PromiseVerdict::judgement) == 0;
}

std::string_view RunReport::result() const {
    if (failed()) {
        return "failed";
    }
    return passed() ? "passed" : "missed";
}

std::optional<double> RunReport::per_command_and_node(double frames) const {
    if (counts.everywhere == 0) {
        return std::nullopt;
    }
    return frames / static_cast<double>(counts.everywhere) / static_cast<double>(nodes);
}

RunReport judge(const Record& record) {
    const Scenario& scenario = record.scenario;
    const Connectivity connectivity{scenario};
    RunReport report{.nodes = scenario.nodes.size(),
                     .mean_neighbours = connectivity.mean_neighbours(),
                     .duration = to_seconds(scenario.duration)};

    for (std::size_t node = 0; node < scenario.nodes.size(); ++node) {
        if (connectivity.spells(node).empty()) {
            report.never_connected.push_back(scenario.nodes[node].id);
        }
    }

    OrderCheck order{record};
    Arrivals arrivals{record, connectivity};
    CatchUp catch_up{scenario, connectivity};
    for_each_sighting(record, [&](const Sighting& sighting) {
        ++report.deliveries;
        order.see(sighting);
        arrivals.see(sighting);
        catch_up.see_first_time(sighting);
    });
    if (catch_up.has_heals()) {
        for_each_sighting(record, [&](const Sighting& sighting) { catch_up.see_second_time(sighting); });
    }

    const Findings lost = arrivals.conclude(order, report);
    report.last_delivery = to_seconds(arrivals.last_delivery());
    add_time_figures(scenario, report);
    add_air_figures(record, arrivals.last_delivery(), report);
    const Spell stall = longest_stall(record, connectivity, arrivals);
    report.stall = to_seconds(stall.until - stall.from);
    report.stall_from = to_seconds(stall.from);
    report.heals = catch_up.conclude(order);
    report.resumes = resume_times(scenario, report.timings);

    report.safe = !order.forks().any() && !order.missteps().any();
    report.promises = {
        verdict_of("one order everywhere", order.forks(), report.deliveries, "deliveries"),
        verdict_of("accepted is never lost", lost, report.counts.accepted, "accepted commands"),
        verdict_of("no skip, no duplicate", order.missteps(), report.deliveries, "deliveries"),
        catch_up_verdict(scenario, report), cost_verdict(scenario, report)};
    return report;
}

}  // namespace emberline
