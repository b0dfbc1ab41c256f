#include "cluster/run/merge.h"

#include <fmt/format.h>

#include "cluster/run/outages.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline::cluster {

namespace {

namespace fs = std::filesystem;

// What a first reading tells of one trace.
struct Survey {
    fs::path file;
    TrueTime first_boot = forever;
    bool from_medium = false;
    bool began = false;
    bool ended = false;
};

Survey survey(const fs::path& file, const trace::Opened& expected, Outages& outages, std::set<NodeId>& heard,
              std::set<NodeId>& booted) {
    Survey result{file};
    read_trace(file, [&](const trace::Row& row) {
        outages.see(row);
        if (const auto* opened = std::get_if<trace::Opened>(&row)) {
            if (opened->scenario != expected.scenario) {
                throw InputError(
                    fmt::format("{} is from a run of another scenario", printable(file.string())));
            }
            result.from_medium = opened->by_medium;
        } else if (const auto* boot = std::get_if<trace::Booted>(&row)) {
            result.first_boot = std::min(result.first_boot, boot->at);
            booted.insert(boot->node);
        } else if (const auto* found = std::get_if<trace::Found>(&row)) {
            heard.insert(found->node);
        }
        result.began |= std::holds_alternative<trace::Began>(row);
        result.ended |= std::holds_alternative<trace::Ended>(row);
    });
    return result;
}

// In the order of their first boots, so that a replaced machine's deliveries precede its successor's.
std::vector<Survey> survey_all(const Scenario& scenario, std::span<const fs::path> traces, Outages& outages) {
    const trace::Opened expected{.scenario = fingerprint_of(scenario)};
    std::vector<Survey> surveys;
    std::set<fs::path> files;
    std::set<NodeId> heard;
    std::set<NodeId> booted;
    for (const fs::path& file : traces) {
        if (files.insert(fs::weakly_canonical(file)).second) {
            surveys.push_back(survey(file, expected, outages, heard, booted));
        }
    }
    if (std::ranges::none_of(surveys, [](const Survey& part) { return part.from_medium && part.ended; })) {
        throw InputError("none of these is the trace of a medium that reached the scenario's end");
    }
    // Without it, frames and outages would be missing from the record, and nothing would show that.
    if (std::ranges::none_of(surveys, &Survey::began)) {
        throw InputError("the trace of the medium that began the run is missing");
    }
    for (const NodeId node : heard) {
        if (!booted.contains(node)) {
            throw InputError(
                fmt::format("the trace of the share that ran node {} is missing", fmt::underlying(node)));
        }
    }
    std::ranges::stable_sort(surveys, {}, &Survey::first_boot);
    return surveys;
}

// Tells the recorder each row that it wants.
struct Replay {
    Recorder& recorder;
    const Outages& outages;

    void operator()(const trace::Transmitted& row) const {
        recorder.transmitted({row.at, row.node, row.bytes, row.purpose, row.received_by, row.arrived,
                              row.collided, row.lost, row.unheard});
    }
    void operator()(const trace::Submitted& row) const { recorder.submitted(row.command); }
    void operator()(const trace::Refused& row) const { recorder.refused(row.command); }
    void operator()(const trace::Stamped& row) const { recorder.stamped(row.command, row.at, row.stamp); }
    void operator()(const trace::Accepted& row) const { recorder.accepted(row.command, row.at, row.stamp); }
    void operator()(const trace::Confirmed& row) const {
        row.is_superseded ? recorder.superseded(row.command) : recorder.confirmed(row.command, row.at);
    }
    void operator()(Delivery row) const {
        row.boot = outages.boots_by(row.node, row.at);
        recorder.delivered(row);
    }
    void operator()(const auto& /*other*/) const {}
};

}  // namespace

MergedRun merge_traces(const Scenario& scenario, std::span<const fs::path> traces,
                       const RecordOptions& options) {
    Outages outages;
    const std::vector<Survey> surveys = survey_all(scenario, traces, outages);

    MergedRun run{.outages = outages.faults(scenario.duration)};
    Scenario as_run = scenario;
    as_run.faults.insert(as_run.faults.end(), run.outages.begin(), run.outages.end());
    std::ranges::stable_sort(as_run.faults, {}, &Fault::at);

    Recorder recorder{as_run, options};
    // The medium's trace has no boot, so it comes last, when the recorder knows where the cost ends.
    for (const Survey& part : surveys) {
        read_trace(part.file, [&](const trace::Row& row) { std::visit(Replay{recorder, outages}, row); });
    }
    run.report = recorder.finish();
    return run;
}

}  // namespace emberline::cluster
