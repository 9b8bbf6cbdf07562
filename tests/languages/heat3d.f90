! examples/heat3d.cpp in Fortran, with the same digest. Usage: heat3d SIZE STEPS
module block_of_heat
  use polder
  implicit none
  type(polder_field) :: heat
contains
  recursive subroutine diffuse(slice)
    type(polder_slice), intent(in) :: slice
    real, pointer :: now(:, :, :), next(:, :, :)
    real :: along_x, along_y, along_z
    integer(8) :: x, y, z
    call polder_view(slice, heat, POLDER_TO_READ, now)
    call polder_view(slice, heat, POLDER_TO_WRITE, next)
    do z = slice%lower(3), slice%upper(3)
      do y = slice%lower(2), slice%upper(2)
        do x = slice%lower(1), slice%upper(1)
          along_x = now(x - 1, y, z) + now(x + 1, y, z)
          along_y = now(x, y - 1, z) + now(x, y + 1, z)
          along_z = now(x, y, z - 1) + now(x, y, z + 1)
          next(x, y, z) = 0.25*now(x, y, z) + 0.125*((along_x + along_y) + along_z)
        end do
      end do
    end do
  end subroutine
end module

program heat3d
  use block_of_heat
  implicit none
  type(polder_stencil) :: grid
  type(polder_state) :: digest
  type(polder_step) :: step
  type(polder_slice) :: own
  real, pointer :: cells(:, :, :)
  integer(8) :: side, steps, x, y, z, total
  character(40) :: text

  call get_command_argument(1, text)
  read (text, *) side
  call get_command_argument(2, text)
  read (text, *) steps

  call polder_start()
  grid = polder_declare_stencil('block', [side, side, side], 1)
  heat = polder_declare_field(grid, 'heat', 0.0)
  digest = polder_declare_state('digest', 0_8)

  step = polder_loop(1)
  do while (polder_next(step))
    own = polder_own(step, grid)
    call polder_view(own, heat, POLDER_TO_WRITE, cells)
    do concurrent(x=own%lower(1):own%upper(1), y=own%lower(2):own%upper(2), &
                  z=own%lower(3):own%upper(3))
      cells(x, y, z) = real(1 + mod(z/16 + y/24 + x/40, 5_8))
    end do
  end do

  call polder_advance(grid, steps, diffuse)

  step = polder_loop(1)
  do while (polder_next(step))
    own = polder_own(step, grid)
    call polder_view(own, heat, POLDER_TO_READ, cells)
    total = 0  ! which 8 bytes hold for a side of up to 44
    do z = own%lower(3), own%upper(3)
      do y = own%lower(2), own%upper(2)
        do x = own%lower(1), own%upper(1)
          total = total + (2*((z*side + y)*side + x) + 1)*transfer(cells(x, y, z), 0)
        end do
      end do
    end do
    call polder_reduce(step, digest, POLDER_ADD, total)
  end do
  call polder_get(polder_job(), digest, total)
  write (text, '(a, z16.16)') 'digest ', total
  if (polder_rank() == 0) call polder_print(polder_job(), text)
  call polder_finish()
end program
