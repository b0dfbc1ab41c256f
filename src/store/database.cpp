#include "store/database.h"

#include <fcntl.h>

#include <algorithm>

#include "core/base/require.h"
#include "store/checksum.h"
#include "store/files.h"

namespace emberline {
namespace {

// The seal shares the records' table, and so usually their page: one page less to write at each commit.
constexpr std::string_view seal_key;

// A commit writes each 4 KiB sector that it touches whole, and pads the log to the next, so small pages spare
// the flash. The cache and the write-ahead log are small because hundreds of nodes may share a machine.
constexpr const char* settings =
    "PRAGMA page_size = 1024; PRAGMA synchronous = FULL; PRAGMA cache_size = -128;"
    "PRAGMA journal_size_limit = 1048576; PRAGMA cell_size_check = ON; PRAGMA secure_delete = OFF";
constexpr int journal_pages_max = 950;
// A node asks for haste only so many times in a row, so this is reached only under a flood.
constexpr int hurried_journal_pages_max = 16 * journal_pages_max;
constexpr const char* schema =
    "CREATE TABLE records (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;"
    "CREATE TABLE entries (place INTEGER PRIMARY KEY, value BLOB)";

ByteView bytes_of(std::string_view text) {
    return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::uint64_t place_of(std::string_view key) {
    return checksum(bytes_of(key), 0);
}

// Gives what `read` gives, or nothing if it keeps meeting damage.
template <typename Read>
std::invoke_result_t<Read> unless_damaged(const Read& read) {
    for (int tries = read_tries; tries > 0; --tries) {
        try {
            return read();
        } catch (const SqliteError& error) {
            if (!error.is_damage()) {
                throw;
            }
        }
    }
    return {};
}

}  // namespace

std::uint64_t record_checksum(std::string_view key, ByteView value) {
    return checksum(value, place_of(key));
}

Database::Database(const std::filesystem::path& file, Connection::Access access) : connection_(file, access) {
    connection_.execute(settings);
}

void Database::create(const std::filesystem::path& file, const std::function<void(Database&)>& fill) {
    const File created{file, O_WRONLY | O_CREAT | O_TRUNC};
    created.give_to_folders_owner();
    {
        Database database{file};
        // The caller uses the file only once it is whole, so it needs no journal yet.
        database.connection_.execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
        database.connection_.execute(schema);
        database.commit([&] { fill(database); });
        database.connection_.execute("PRAGMA journal_mode = WAL");
    }
    created.sync();
}

std::optional<Seal> Database::read_seal() {
    return unless_damaged([&] {
        Query query = connection_.query("SELECT value FROM records WHERE key = ?");
        return query.bind(bytes_of(seal_key)).step() ? decode_seal(query.bytes_at(0)) : std::nullopt;
    });
}

std::optional<Bytes> Database::read_entry(LogIndex index) {
    return unless_damaged([&] {
        Query query = connection_.query("SELECT value FROM entries WHERE place = ?");
        return query.bind(index).step() ? without_checksum(query.bytes_at(0), index) : std::nullopt;
    });
}

Recovered Database::read_records() {
    Recovered found;
    const bool reached_end = unless_damaged([&] {
        Query query = connection_.query("SELECT key, value FROM records");
        while (query.step()) {
            const ByteView key_bytes = query.bytes_at(0);
            std::string key{key_bytes.begin(), key_bytes.end()};
            if (key == seal_key) {
                continue;
            }
            if (std::optional<Bytes> value = without_checksum(query.bytes_at(1), place_of(key))) {
                found.records.emplace(std::move(key), std::move(*value));
            } else {
                found.damaged = true;
            }
        }
        return true;
    });
    found.damaged = found.damaged || !reached_end;
    return found;
}

// No second try: a page that has failed SQLite's checks can pass them once it is cached.
bool Database::is_well_formed(Extent extent) {
    try {
        Query query = connection_.query(extent == Extent::records ? "PRAGMA integrity_check(records)"
                                                                  : "PRAGMA integrity_check(1)");
        return query.step() && std::ranges::equal(query.bytes_at(0), bytes_of("ok"));
    } catch (const SqliteError& error) {
        if (!error.is_damage()) {
            throw;
        }
        return false;
    }
}

void Database::empty_journal() {
    checkpoint("PRAGMA wal_checkpoint(TRUNCATE)");
}

void Database::recycle_long_journal(bool is_hurried) {
    if (connection_.journal_pages() >= (is_hurried ? hurried_journal_pages_max : journal_pages_max)) {
        checkpoint("PRAGMA wal_checkpoint(RESTART)");
    }
}

void Database::checkpoint(std::string_view statement) {
    Query query = connection_.query(statement);
    if (!query.step() || query.number_at(0) != 0) {
        throw SqliteError("a reader held the checkpoint up", SqliteError::Kind::passing);
    }
}

void Database::commit(const std::function<void()>& changes) {
    try {
        connection_.query("BEGIN IMMEDIATE").step();
        changes();
        connection_.query("COMMIT").step();
    } catch (...) {
        connection_.roll_back();
        throw;
    }
}

void Database::put_row(std::string_view key, ByteView stored) {
    connection_.query("REPLACE INTO records VALUES (?, ?)").bind(bytes_of(key)).bind(stored).step();
}

void Database::put_seal(const Seal& seal) {
    put_row(seal_key, encode_seal(seal));
}

void Database::put_record(std::string_view key, ByteView value) {
    require(key != seal_key, "a record has a name");
    put_row(key, with_checksum(value, place_of(key)));
}

void Database::erase_record(std::string_view key) {
    connection_.query("DELETE FROM records WHERE key = ?").bind(bytes_of(key)).step();
}

void Database::put_entry(LogIndex index, ByteView entry) {
    connection_.query("REPLACE INTO entries VALUES (?, ?)")
        .bind(index)
        .bind(with_checksum(entry, index))
        .step();
}

}  // namespace emberline
