// What one process saw of a run, in a file that it only appends to. A kill or a power cut costs the newest
// rows at most, and a restarted process carries on in the same file.
#pragma once

#include <filesystem>
#include <functional>
#include <variant>

#include "core/base/bits.h"
#include "record/recorder.h"

namespace emberline {

namespace trace {

// The first row of each process, and its last if it reached the scenario's end.
struct Opened {
    std::uint64_t scenario = 0;  // its fingerprint
    bool by_medium = false;
    bool operator==(const Opened&) const = default;
};
struct Ended {};

// From the medium.
// It started the run's time, and did not take over from an earlier medium.
struct Began {};
struct Transmitted {
    TrueTime at{};
    NodeId node{};
    std::size_t bytes = 0;
    Purpose purpose = Purpose::data;
    std::uint32_t arrived = 0;
    std::uint32_t collided = 0;
    std::uint32_t lost = 0;
    std::uint32_t unheard = 0;
    std::vector<NodeId> received_by;
};
// The node fell silent, and the scenario had not asked for that.
struct Lost {
    TrueTime at{};
    NodeId node{};
};
struct Found {
    TrueTime at{};
    NodeId node{};
};

// From a runner. `command` is a place in Scenario::commands.
struct Booted {
    TrueTime at{};
    NodeId node{};
    bool planned = true;  // by the scenario, for this time
    bool blank = false;   // with an empty data folder
};
// The runner has played this many actions of its script.
struct Played {
    std::size_t actions = 0;
};
struct Submitted {
    std::size_t command = 0;
};
struct Refused {
    std::size_t command = 0;
};
struct Stamped {
    std::size_t command = 0;
    TrueTime at{};
    Stamp stamp = 0;
};
struct Accepted {
    std::size_t command = 0;
    TrueTime at{};
    std::optional<Stamp> stamp;
};
struct Confirmed {
    std::size_t command = 0;
    TrueTime at{};
    bool is_superseded = false;  // instead
};

// A Delivery's boot is left for the merge to count, since a replaced machine cannot know it.
using Row = std::variant<Opened, Transmitted, Lost, Found, Ended, Booted, Played, Submitted, Refused, Stamped,
                         Accepted, Delivery, Began, Confirmed>;
using RowHandler = std::function<void(const Row&)>;

}  // namespace trace

// The trace's name in a process's --out folder.
inline constexpr std::string_view trace_file_name = "trace.bin";

// In a run on several machines, a power cut costs a trace no more than this.
inline constexpr std::chrono::milliseconds trace_sync_period{250};

// Tells apart the scenarios that people are likely to mix up.
[[nodiscard]] std::uint64_t fingerprint_of(const Scenario& scenario);

// Stops at a torn end, and returns the length of the sound part. Throws InputError if there is no such file.
std::uintmax_t read_trace(const std::filesystem::path& file, const trace::RowHandler& on_row);

// Failed writes throw std::system_error.
class TraceWriter {
public:
    // Rows that the file already holds go to `on_earlier_row`. Throws InputError if they are of a finished
    // run, or were opened otherwise.
    TraceWriter(const std::filesystem::path& file, trace::Opened opened,
                const trace::RowHandler& on_earlier_row);
    ~TraceWriter();
    TraceWriter(const TraceWriter&) = delete;
    TraceWriter& operator=(const TraceWriter&) = delete;

    void add(const trace::Row& row);
    void flush();  // the rows so far survive a kill
    void sync();   // and a power cut

private:
    std::filesystem::path path_;
    int descriptor_ = -1;
    BitWriter rows_;
    std::uint32_t row_count_ = 0;
};

}  // namespace emberline
