#include "cluster/cluster.h"

#include <fmt/core.h>

#include "bundle/private_files.h"
#include "cluster/host/work_folder.h"
#include "cluster/run/local_medium.h"
#include "cluster/run/runner.h"
#include "core/base/require.h"
#include "medium/medium_server.h"
#include "record/files.h"

namespace emberline::cluster {

MergedRun run_here(const Scenario& scenario, const LocalOptions& options, bool frames,
                   const Observer& observer) {
    airlink::check_fits_medium(scenario);
    // An unusable folder is refused now, and not after the run.
    start_record(options.folder, scenario);
    const WorkFolder work{options.folder, options.keep};
    LocalMedium medium{
        scenario, work.path() / "medium", {.speed = options.speed, .traced = true, .frames = frames}};
    const std::array traces{work.path() / trace_file_name, medium.trace_file()};
    observer.progress(0, fmt::format("provisioning {} nodes", scenario.nodes.size()));
    Runner{scenario,
           {.fleet = {.folder = work.path(), .medium = medium.address()},
            .trace_file = traces.front(),
            .speed_asked = options.speed},
           observer}
        .run([&] { medium.supervise(observer); });
    medium.await_end(observer);
    observer.progress(1, "judging the record");
    return merge_traces(scenario, traces, {.folder = options.folder, .frames = frames});
}

void run_share(const Scenario& scenario, const ShareOptions& options, const Observer& observer) {
    airlink::check_fits_medium(scenario);
    if (options.number > options.shares || options.shares > scenario.nodes.size()) {
        throw InputError(fmt::format("there is no share {} of {} in a scenario of {} nodes", options.number,
                                     options.shares, scenario.nodes.size()));
    }
    const std::filesystem::path trace_file = options.trace_folder / trace_file_name;
    create_private_folder(options.data_folder);
    if (!std::filesystem::exists(trace_file) && !std::filesystem::is_empty(options.data_folder)) {
        throw InputError(fmt::format("{} is not empty, and {} has no trace of a run to carry on",
                                     options.data_folder.string(), options.trace_folder.string()));
    }
    std::filesystem::create_directories(options.trace_folder);
    Runner{scenario,
           {.fleet = {options.data_folder, options.medium, options.number - 1, options.shares},
            .trace_file = trace_file},
           observer}
        .run([] {});
}

}  // namespace emberline::cluster
