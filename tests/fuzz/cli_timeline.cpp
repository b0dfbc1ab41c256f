// Any file, merged with a true logbook, gives printable rows or an InputError.
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/timeline/merge.h"
#include "core/base/require.h"
#include "table/text.h"

namespace {

using namespace emberline;

std::string true_logbook() {
    Document entry = entry_document(MeshId{1}, {.index = 1, .payload = {'x'}, .targets = {NodeId{7}}}, {});
    add_record(entry, {.time = "2027-01-05T13:36:13Z", .receipts = R"([{"target":7,"state":"done"}])"});
    return R"({"logbook":1,"orders":[1],"names":[[7,"gate"]],"mesh":"0000000000000001","console":1,"orders_through":1}
{"id":"a","kind":"command","time":"2027","after":0,"console":1,"text":"","targets":"","outcome":"expired","detail":""}
)" + to_line(entry) +
           R"({"newest_index":1})";
}

std::string saved(int file, const std::string& text) {
    require(ftruncate(file, 0) == 0 && pwrite(file, text.data(), text.size(), 0) == std::ssize(text),
            "the input is saved");
    return "/proc/self/fd/" + std::to_string(file);
}

void merge(const std::string& text) {
    static const int file = memfd_create("input", 0);
    static const std::string whole = saved(memfd_create("whole", 0), true_logbook());
    try {
        std::vector<TimelineSource> sources;
        sources.emplace_back(saved(file, text), "input");
        sources.emplace_back(whole, "whole");
        TimelineMerge{std::move(sources), false}.run([](const TimelineRow& row, double /*progress*/) {
            const std::string all = row.time + row.kind + row.text + row.targets + row.outcome + row.detail;
            require(printable(all) == all, "a row is printable");
        });
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    const std::string input{data, data + size};
    merge(input);
    if (size > 3) {  // as an edit of the true one, which gets further
        static const std::string whole = true_logbook();
        merge(std::string{whole}.replace((data[0] * 256U + data[1]) % whole.size(), data[2] % 32,
                                         input.substr(3)));
    }
    return 0;
}
