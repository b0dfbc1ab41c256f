// A run's figures and each promise's verdict. docs/maintainers/scenarios.md defines them.
#pragma once

#include <limits>
#include <string>

#include "record/rows.h"

namespace emberline {

// Times here are in seconds. This one stands for "it never happened".
inline constexpr double never = std::numeric_limits<double>::infinity();

// Percentiles by nearest rank.
struct Spread {
    std::size_t count = 0;
    double p50 = 0;
    double p90 = 0;
    double p99 = 0;
    double max = 0;
};
[[nodiscard]] Spread spread_of(std::span<const double> sorted);

// The steps of one command's way, each counted from its submission.
struct CommandTiming {
    CommandNumber id = no_command;
    NodeId console{};
    double submitted = 0;
    std::optional<double> stamped;
    std::optional<double> accepted;
    std::optional<double> first_delivery;
    // Nothing if faults leave it undefined: its console, or every node, was cut off before it arrived.
    std::optional<double> everywhere;
    NodeId last_node = no_node;
    // Nothing if it has no targets, or if its console or one of them was cut off first.
    std::optional<double> confirmed;
    std::optional<double> gap;  // the part of that after its last target had acted

    // The everywhere time again, for the commands and nodes that each figure is about.
    std::optional<double> calm;        // if it was submitted far from any fault's start and end
    std::optional<double> urgent;      // if it is urgent
    std::optional<double> others;      // without its slowest node
    std::optional<double> bystanders;  // among the nodes that no fault touches, if its console is one
};

struct CommandCounts {
    std::size_t submitted = 0;
    std::size_t refused = 0;
    std::size_t accepted = 0;
    std::size_t everywhere = 0;
    std::size_t late = 0;  // infinitely
    std::size_t unconfirmed = 0;
    std::size_t superseded = 0;
};

struct ConsoleFigures {
    NodeId console{};
    std::size_t submitted = 0;
    std::size_t everywhere_in_load = 0;  // before the load ended: its share, under overload
    Spread everywhere;
};

struct LastNode {
    NodeId node{};
    std::size_t commands = 0;          // that it was the last to deliver
    std::size_t slowest_commands = 0;  // of those, how many were at p99 or later
};

struct Heal {
    double at = 0;
    std::size_t rejoined = 0;  // nodes that became connected
    std::size_t stayed = 0;    // nodes that were connected already
    LogIndex backlog = 0;      // the most that any connected node lacked
    double catch_up = 0;
    NodeId last_node = no_node;
};

struct Resume {
    double last_boot = 0;
    double took = 0;
};

using AirByPurpose = std::array<AirTally, purpose_names.size()>;

struct AirBin {
    double from = 0;
    AirByPurpose air;
};

enum class Judgement : std::uint8_t {
    held,
    broken,
    not_judged,  // the run lies outside the promise's stated conditions, or never put it to the test
    missed,      // its time or cost was passed, in a way that is a known issue
};
inline constexpr std::array<std::string_view, 4> judgement_names{"held", "broken", "not judged", "missed"};

struct PromiseVerdict {
    std::string name;
    Judgement judgement = Judgement::held;
    std::string detail;  // the figure, or the first violation
};

struct RunReport {
    std::size_t nodes = 0;
    double mean_neighbours = 0;
    std::vector<NodeId>
        never_connected;  // as when shadowing leaves one no link. The figures are the others'.
    double duration = 0;
    std::uint64_t deliveries = 0;
    double last_delivery = 0;
    CommandCounts counts;

    Spread everywhere;
    Spread calm;
    Spread urgent;
    Spread others;
    Spread bystanders;
    Spread confirmed;
    Spread gap;
    double goodput = 0;
    std::optional<double> cost;  // nothing if no command got everywhere
    std::optional<double> air_cost;
    double frames_per_node_second = 0;  // from time 0 to the run's end
    // Over all IP links, both ways, in the same time. No file of the record keeps them.
    std::optional<std::uint64_t> link_bytes;
    double stall = 0;
    double stall_from = 0;
    std::vector<Heal> heals;
    std::vector<Resume> resumes;

    Spread stamped;  // where the waiting went
    Spread accepted;
    Spread first_delivery;
    AirByPurpose air;  // the transmissions that the cost counts
    std::vector<LastNode> last_nodes;
    std::vector<ConsoleFigures> consoles;

    std::vector<CommandTiming> timings;
    double bin_width = 1;
    std::vector<AirBin> air_bins;  // the whole run, warm-up included

    std::array<PromiseVerdict, 5> promises;
    // No wrong answer: one order, only submitted bytes, no skip or repeat.
    bool safe = true;
    // Every command of a connected console, and every accepted one, reached every connected node.
    bool complete = true;
    std::string first_late;  // in words, if it is not complete

    [[nodiscard]] bool failed() const;              // not safe, not complete, or a promise broken
    [[nodiscard]] bool passed() const;              // neither that, nor a promise missed
    [[nodiscard]] std::string_view result() const;  // "passed", "missed" or "failed"
    // A count of transmissions, for each command delivered everywhere and each node.
    [[nodiscard]] std::optional<double> per_command_and_node(double frames) const;
};

// The one judge of both kinds of run.
[[nodiscard]] RunReport judge(const Record& record);

[[nodiscard]] std::string summary_text(const RunReport& report);  // for a terminal
[[nodiscard]] std::string report_json(const RunReport& report);   // as in report.json

}  // namespace emberline
