#include "store/sqlite.h"

#include <fmt/format.h>
#include <sqlite3.h>

#include <system_error>

namespace emberline {
namespace {

// A connection waits only while another recovers the write-ahead log, and a checkpoint for one entry's read.
constexpr int busy_wait_ms = 2000;
constexpr int sector_bytes_min = 512;

[[noreturn]] void fail(sqlite3* handle) {
    const int system_cause = errno;  // sqlite3_system_errno() misses the failures of a commit
    const int code = sqlite3_errcode(handle);
    std::string what = sqlite3_errmsg(handle);
    if ((code == SQLITE_IOERR || code == SQLITE_CANTOPEN) && system_cause != 0) {
        what += fmt::format(" ({})", std::generic_category().message(system_cause));
    }
    // Our statements are fixed, so a plain error or a broken constraint means that the schema was damaged.
    // So does a refusal to write, since the file was opened for writing: a byte of its header says so.
    const int detail = sqlite3_extended_errcode(handle);
    const bool bad_sector = detail == SQLITE_IOERR_READ || detail == SQLITE_IOERR_CORRUPTFS;
    const bool damage = bad_sector || code == SQLITE_CORRUPT || code == SQLITE_NOTADB ||
                        code == SQLITE_ERROR || code == SQLITE_CONSTRAINT || code == SQLITE_MISMATCH ||
                        code == SQLITE_TOOBIG || code == SQLITE_READONLY;
    throw SqliteError(what, damage ? SqliteError::Kind::damage : SqliteError::Kind::passing);
}

void check(sqlite3* handle, int code) {
    if (code != SQLITE_OK) {
        fail(handle);
    }
}

// By default SQLite takes it that a power cut harms only the bytes being written, and lets a synced commit
// share a sector with the next. Cards tear whole sectors. Only a URI can say so before the file is opened.
std::string uri_without_powersafe_overwrite(const std::filesystem::path& file) {
    std::string uri = "file://";
    for (const char each : std::filesystem::absolute(file).string()) {
        uri += each == '%' || each == '?' || each == '#' ? fmt::format("%{:02x}", each) : std::string{each};
    }
    return uri + "?psow=0";
}

// Like unix-excl, but the database's sectors pass for no larger than a page. The journal's stay as they are.
const char* frugal_vfs() {
    static sqlite3_vfs* const usual = sqlite3_vfs_find("unix-excl");
    static sqlite3_vfs frugal = *usual;
    static const int code = [] {
        frugal.zName = "emberline-frugal";
        frugal.xOpen = [](sqlite3_vfs*, const char* name, sqlite3_file* file, int flags, int* out_flags) {
            const int opening = usual->xOpen(usual, name, file, flags & ~SQLITE_OPEN_CREATE, out_flags);
            if (opening == SQLITE_OK && (flags & SQLITE_OPEN_MAIN_DB) != 0) {
                static const sqlite3_io_methods methods = [](sqlite3_io_methods usual_methods) {
                    usual_methods.xSectorSize = [](sqlite3_file*) { return sector_bytes_min; };
                    return usual_methods;
                }(*file->pMethods);
                file->pMethods = &methods;
            }
            return opening;
        };
        return sqlite3_vfs_register(&frugal, 0);
    }();
    return code == SQLITE_OK ? frugal.zName : usual->zName;
}

}  // namespace

Query::Query(sqlite3_stmt* statement) : statement_(statement, sqlite3_reset) {}

Query& Query::bind(std::uint64_t number) {
    check(sqlite3_db_handle(statement_.get()),
          sqlite3_bind_int64(statement_.get(), ++bound_, static_cast<sqlite3_int64>(number)));
    return *this;
}

Query& Query::bind(ByteView bytes) {
    const void* data = bytes.empty() ? static_cast<const void*>("") : bytes.data();  // null would bind NULL
    check(sqlite3_db_handle(statement_.get()),
          sqlite3_bind_blob64(statement_.get(), ++bound_, data, bytes.size(), SQLITE_STATIC));
    return *this;
}

bool Query::step() {
    errno = 0;
    const int code = sqlite3_step(statement_.get());
    if (code != SQLITE_ROW && code != SQLITE_DONE) {
        fail(sqlite3_db_handle(statement_.get()));
    }
    return code == SQLITE_ROW;
}

std::int64_t Query::number_at(int column) const {
    return sqlite3_column_int64(statement_.get(), column);
}

ByteView Query::bytes_at(int column) const {
    const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
    return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

Connection::Connection(const std::filesystem::path& file, Access access) : handle_(nullptr, sqlite3_close) {
    const bool is_frozen = access == Access::frozen;
    const std::string uri = uri_without_powersafe_overwrite(file) + (is_frozen ? "&immutable=1" : "");
    sqlite3* handle = nullptr;
    // unix-excl keeps the write-ahead log's index in this process's memory, so a read takes no file lock.
    // That needs a lock for writing. Without one, only a lone connection can do the same.
    const bool is_lone = access == Access::write_protected;
    const char* const shared_vfs = access == Access::frugal ? frugal_vfs() : "unix-excl";
    const int code = sqlite3_open_v2(
        uri.c_str(), &handle,
        (is_lone ? SQLITE_OPEN_READONLY : SQLITE_OPEN_READWRITE) | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX,
        is_lone ? "unix-none" : shared_vfs);
    handle_.reset(handle);
    check(handle, code);
    if (is_lone) {
        abandon();
        execute("PRAGMA locking_mode = EXCLUSIVE");
    }
    // SQLite settles for reading if it may not write.
    if (access <= Access::frugal && sqlite3_db_readonly(handle, "main") == 1) {
        throw SqliteError("it is write-protected", SqliteError::Kind::write_protected);
    }
    check(handle, sqlite3_busy_timeout(handle, busy_wait_ms));
    // This takes the place of the hook that makes automatic checkpoints.
    sqlite3_wal_hook(
        handle,
        [](void* length, sqlite3*, const char*, int pages) {
            *static_cast<int*>(length) = pages;
            return SQLITE_OK;
        },
        &journal_pages_);
}

void Connection::abandon() noexcept {
    sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

void Connection::execute(const char* statements) {
    check(handle_.get(), sqlite3_exec(handle_.get(), statements, nullptr, nullptr, nullptr));
}

Query Connection::query(std::string_view statement) {
    auto found = statements_.find(statement);
    if (found == statements_.end()) {
        sqlite3_stmt* compiled = nullptr;
        check(handle_.get(), sqlite3_prepare_v2(handle_.get(), statement.data(),
                                                static_cast<int>(statement.size()), &compiled, nullptr));
        found = statements_.try_emplace(statement, compiled, sqlite3_finalize).first;
    }
    return Query{found->second.get()};
}

void Connection::overwrite(const char* table, std::size_t offset, ByteView bytes) {
    sqlite3_blob* opened = nullptr;
    errno = 0;
    check(handle_.get(), sqlite3_blob_open(handle_.get(), "main", table, "value", 1, 1, &opened));
    const std::unique_ptr<sqlite3_blob, int (*)(sqlite3_blob*)> blob{opened, sqlite3_blob_close};
    check(handle_.get(),
          sqlite3_blob_write(opened, bytes.data(), static_cast<int>(bytes.size()), static_cast<int>(offset)));
}

void Connection::roll_back() noexcept {
    // It fails only if the error already ended the transaction.
    sqlite3_exec(handle_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

}  // namespace emberline
