// `emberline sim`, with MPL or blind flooding in place of the shipped transport.
#include "baselines/mpl.h"
#include "tools/sim.h"

namespace emberline::baseline {
namespace {

using std::chrono::milliseconds;

constexpr double interval_ms_max = 60'000;
constexpr double count_max = 1000;

// Each is unset, or replaces a setting of the chosen transport.
struct Options {
    std::string transport = "mpl";
    std::optional<unsigned> data_interval_ms;
    std::optional<unsigned> data_redundancy;
    std::optional<unsigned> data_expirations;
    std::optional<unsigned> control_interval_ms;
    std::optional<unsigned> control_redundancy;
    std::optional<unsigned> admission_window;
    std::optional<unsigned> admission_pace_ms;
};

MplSettings preset_of(const std::string& transport) {
    if (transport == "flood") {
        return flood_settings;
    }
    return transport == "mpl-busy" ? mpl_busy_settings : mpl_settings;
}

MplSettings settings_of(const Options& options) {
    MplSettings settings = preset_of(options.transport);
    const auto time_or = [](std::optional<unsigned> given, Duration preset) {
        return given ? Duration{milliseconds{*given}} : preset;
    };
    settings.data.interval_min = time_or(options.data_interval_ms, settings.data.interval_min);
    settings.data.interval_max = settings.data.interval_min;
    settings.data.redundancy = options.data_redundancy.value_or(settings.data.redundancy);
    settings.data.expirations = options.data_expirations.value_or(settings.data.expirations);
    settings.control.interval_min = time_or(options.control_interval_ms, settings.control.interval_min);
    settings.control.redundancy = options.control_redundancy.value_or(settings.control.redundancy);
    settings.admission_window = options.admission_window.value_or(settings.admission_window);
    settings.admission_pace = time_or(options.admission_pace_ms, settings.admission_pace);
    return settings;
}

void add_commands(Command program) {
    auto& options = program.state<Options>();
    Command sim = add_sim_command(program, [&options](const TransportContext& context) {
        return make_mpl(context, settings_of(options));
    });
    sim.option("--transport", options.transport, "MPL set for light load or for goodput, or blind flooding")
        .one_of({"mpl", "mpl-busy", "flood"});
    sim.option("--data-interval-ms", options.data_interval_ms, "A message's Trickle interval")
        .between(1, interval_ms_max);
    sim.option("--data-redundancy", options.data_redundancy, "Copies heard that suppress a message")
        .between(1, count_max);
    sim.option("--data-expirations", options.data_expirations, "Intervals for which a message is sent")
        .between(1, count_max);
    sim.option("--control-interval-ms", options.control_interval_ms,
               "The summaries' shortest Trickle interval")
        .between(1, interval_ms_max);
    sim.option("--control-redundancy", options.control_redundancy, "Like summaries heard that suppress one")
        .between(1, count_max);
    sim.option("--admission-window", options.admission_window,
               "The backlog up to which consoles stamp freely")
        .between(0, count_max);
    sim.option("--admission-pace-ms", options.admission_pace_ms,
               "A console's wait between stamps, for each parcel of backlog past the window")
        .between(0, interval_ms_max);
}

}  // namespace
}  // namespace emberline::baseline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline-baseline",
         .summary = "Simulates Emberline's ordering over simpler forwarding, for comparison.",
         .example = "emberline-baseline sim scenarios/small --transport flood"},
        emberline::baseline::add_commands, argc, argv);
}
