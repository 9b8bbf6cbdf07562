! Sums over the inner cells of each tile. A tile of one cell has none.
program inner
  use polder
  implicit none
  type(polder_array) :: cells
  type(polder_state) :: total
  type(polder_step) :: step
  integer :: lo(1), hi(1)
  integer, allocatable :: flux(:)

  call polder_start()
  cells = polder_declare_array('cells', 0, [CELLS])
  total = polder_declare_state('total', 0)
  call polder_tile(cells, lo, hi)
  allocate (flux(lo(1) + 1:hi(1) - 1), source=1)
  step = polder_loop(1)
  do while (polder_next(step))
    call polder_reduce(step, total, POLDER_ADD, flux)
  end do
  call polder_finish()
end program
