#include "daemon/crew/runs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/short_text.h"
#include "daemon/words/instruction.h"

namespace emberline {
namespace {

using nlohmann::json;

constexpr std::size_t runs_kept = 256;

std::string remark_of(RunId id, std::size_t place) {
    return fmt::format(": run {} step {}", id, place + 1);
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

void Runs::add(Entry entry) {
    if (entry.topic.empty()) {
        if (std::optional<Run> run = read_head(entry); run && last({run->id}) == nullptr) {
            runs_.push_front(std::move(*run));
            runs_.resize(std::min(runs_.size(), runs_kept));
        }
        return;
    }
    const std::string remark = remark_in(std::string{entry.payload.begin(), entry.payload.end()});
    for (Run& run : runs_) {
        for (std::size_t place = 0; place < run.plan.steps.size(); ++place) {
            if (remark != remark_of(run.id, place)) {
                continue;
            }
            if (instruction_of(entry).action == run.plan.steps[place].action) {
                run.sent.try_emplace(place, std::move(entry));  // a second is superseded by the first
            } else {
                run.call_offs.emplace(place, std::move(entry));
            }
            return;
        }
    }
}

bool RunChoice::fits(const Run& run) const {
    return id.value_or(run.id) == run.id &&
           (name ? plain_name(*name) == run.plan.name : id || !run.plan.is_test);
}

const Run* Runs::last(const RunChoice& choice) const {
    const auto run = std::ranges::find_if(runs_, [&](const Run& each) { return choice.fits(each); });
    return run == runs_.end() ? nullptr : &*run;
}

}  // namespace emberline
