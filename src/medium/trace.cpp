#include "medium/trace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <utility>

#include "core/base/plain_codec.h"
#include "core/base/require.h"

namespace emberline {

namespace {

// The file is a run of batches, each this header and then its rows.
struct BatchHeader {
    std::uint32_t bytes = 0;
    std::uint32_t rows = 0;
    XXH64_hash_t digest = 0;
};

// A batch is written once it is this long, and a header that claims twice as much is torn.
constexpr std::size_t batch_bytes = 1 << 18;

[[noreturn]] void fail_to_write(const std::filesystem::path& file) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {}", file.string()));
}

bool read_bytes(std::ifstream& in, void* bytes, std::size_t length) {
    return static_cast<bool>(in.read(static_cast<char*>(bytes), static_cast<std::streamsize>(length)));
}

}  // namespace

std::uint64_t fingerprint_of(const Scenario& scenario) {
    BitWriter facts;
    plain::put(facts, scenario.seed);
    plain::put(facts, scenario.warmup);
    plain::put(facts, scenario.duration);
    plain::put(facts, scenario.commands);
    plain::put(facts, scenario.faults);
    for (const ScenarioNode& node : scenario.nodes) {
        plain::put(facts, node.id);
    }
    return XXH3_64bits(facts.bytes().data(), facts.bytes().size());
}

std::uintmax_t read_trace(const std::filesystem::path& file, const trace::RowHandler& on_row) {
    std::ifstream in{file, std::ios::binary};
    if (!in) {
        throw InputError(fmt::format("cannot read {}", file.string()));
    }
    std::uintmax_t sound_bytes = 0;
    BatchHeader header;
    Bytes batch;
    while (read_bytes(in, &header, sizeof header) && header.bytes <= 2 * batch_bytes) {
        batch.resize(header.bytes);
        if (!read_bytes(in, batch.data(), batch.size()) ||
            (XXH3_64bits(batch.data(), batch.size()) ^ header.rows) != header.digest) {
            break;
        }
        BitReader rows{batch};
        for (std::uint32_t row = 0; row < header.rows; ++row) {
            const auto decoded = plain::get<trace::Row>(rows);
            if (!rows.ok()) {
                throw InputError(fmt::format("{} was written by another version", file.string()));
            }
            on_row(decoded);
        }
        sound_bytes += sizeof header + batch.size();
    }
    return sound_bytes;
}

TraceWriter::TraceWriter(const std::filesystem::path& file, trace::Opened opened,
                         const trace::RowHandler& on_earlier_row)
    : path_(file) {
    const auto check = [&](const trace::Row& row) {
        const auto* earlier = std::get_if<trace::Opened>(&row);
        if (std::holds_alternative<trace::Ended>(row) || (earlier != nullptr && *earlier != opened)) {
            throw InputError(
                fmt::format("{} is the trace of another run; choose a new folder", file.string()));
        }
        on_earlier_row(row);
    };
    if (std::filesystem::exists(file)) {
        std::filesystem::resize_file(file, read_trace(file, check));
    }
    descriptor_ = ::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, DEFFILEMODE);
    if (descriptor_ < 0) {
        fail_to_write(path_);
    }
    add(opened);
}

TraceWriter::~TraceWriter() {
    ::close(descriptor_);
}

void TraceWriter::add(const trace::Row& row) {
    plain::put(rows_, row);
    ++row_count_;
    if (rows_.bytes().size() >= batch_bytes) {
        flush();
    }
}

void TraceWriter::flush() {
    if (row_count_ == 0) {
        return;
    }
    const Bytes rows = std::exchange(rows_, {}).take();
    const BatchHeader header{static_cast<std::uint32_t>(rows.size()), row_count_,
                             XXH3_64bits(rows.data(), rows.size()) ^ row_count_};
    row_count_ = 0;
    Bytes batch(sizeof header + rows.size());
    std::memcpy(batch.data(), &header, sizeof header);
    std::ranges::copy(rows, batch.begin() + sizeof header);
    for (ByteView left = batch; !left.empty();) {
        const ssize_t written = ::write(descriptor_, left.data(), left.size());
        if (written < 0) {
            fail_to_write(path_);
        }
        left = left.subspan(static_cast<std::size_t>(written));
    }
}

void TraceWriter::sync() {
    flush();
    if (::fdatasync(descriptor_) != 0) {
        fail_to_write(path_);
    }
}

}  // namespace emberline
