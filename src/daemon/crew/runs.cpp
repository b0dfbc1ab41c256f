#include "daemon/crew/runs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "core/base/short_text.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

using nlohmann::json;

constexpr std::string_view remark_lead = ": run ";

std::string remark_of(RunId id, std::size_t place) {
    return fmt::format("{}{} step {}", remark_lead, id, place + 1);
}

std::optional<RunId> run_in(std::string_view remark) {
    remark.remove_prefix(std::min(remark.size(), remark_lead.size()));
    return parse_number<RunId>(remark.substr(0, remark.find(' ')));
}

std::optional<Run> read_head(const Entry& entry) {
    const auto whole = [](const json& number) {
        return static_cast<std::uint32_t>(number.get_ref<const json::number_unsigned_t&>());
    };
    try {
        const json head = json::parse(entry.payload);
        Run run{whole(head.at("run")), {.name = head.at("name"), .is_test = head.at("test")}, entry};
        for (const json& step : head.at("steps")) {
            run.plan.steps.push_back({step.at(0), step.at(1), step.at(2), whole(step.at(3))});
        }
        return run.plan.steps.empty() ? std::nullopt : std::optional{std::move(run)};
    } catch (const json::exception&) {
        return std::nullopt;
    }
}

}  // namespace

std::string head_text(RunId id, const Plan& plan) {
    nlohmann::ordered_json head{{"run", id}, {"name", plan.name}, {"test", plan.is_test}};
    for (const Step& step : plan.steps) {
        head["steps"].push_back({step.to, step.topic, step.action, step.start_s});
    }
    return head.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string step_text(RunId id, std::size_t place, const Step& step) {
    return fmt::format("{} {}{}{}", step.topic, step.action,
                       step.start_s > 0 ? fmt::format(" *={}", step.start_s) : "", remark_of(id, place));
}

bool Run::is_half_sent() const {
    return !std::ranges::all_of(std::views::iota(std::size_t{0}, plan.steps.size()),
                                [this](std::size_t place) { return sent.contains(place); });
}

bool Runs::add(Entry entry) {
    if (entry.topic.empty()) {
        std::optional<Run> run = read_head(entry);
        const bool is_of_former_incident = std::ranges::count(entry.superseded_by, incident_) > 0;
        return !run || is_of_former_incident || last({run->id}) != nullptr || add_head(std::move(*run));
    }
    const std::string remark = remark_in(std::string{entry.payload.begin(), entry.payload.end()});
    const auto run = std::ranges::find(runs_, run_in(remark), &Run::id);
    for (std::size_t place = 0; run != runs_.end() && place < run->plan.steps.size(); ++place) {
        if (remark == remark_of(run->id, place)) {
            const bool is_step = instruction_of(entry).action == run->plan.steps[place].action;
            (is_step ? run->sent : run->call_offs).emplace(place, std::move(entry));
            break;
        }
    }
    return true;
}

// A test pushes out only tests.
bool Runs::add_head(Run run) {
    const bool is_test = run.plan.is_test;
    const auto is_alike = [=](const Run& each) { return each.plan.is_test == is_test; };
    runs_.push_front(std::move(run));
    if (std::cmp_less_equal(std::ranges::count_if(runs_, is_alike), is_test ? tests_kept : plans_kept)) {
        return true;
    }
    runs_.erase(std::prev(std::find_if(runs_.rbegin(), runs_.rend(), is_alike).base()));
    return is_test;
}

bool RunChoice::fits(const Run& run) const {
    return id.value_or(run.id) == run.id && (!name || plain_name(*name) == run.plan.name) &&
           (!run.plan.is_test || (may_be_test && (id || name)));
}

const Run* Runs::last(const RunChoice& choice) const {
    const auto run = std::ranges::find_if(runs_, [&](const Run& each) { return choice.fits(each); });
    return run == runs_.end() ? nullptr : &*run;
}

}  // namespace emberline
